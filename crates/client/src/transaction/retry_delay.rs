//! How long a transaction waits between attempts.

use std::time::Duration;

use ledgerline_runtime::Runtime;

use crate::{Error, backoff::Backoff, error::Rejection};

/// A recovery fails all transactions in flight, through no fault of theirs. Getting the next read
/// version takes until it is over, so more waiting would only lengthen the pause. This bounds the
/// harm where that reasoning is wrong.
const PROMPT_RETRIES_MAX: u32 = 3;

pub(super) struct Retries {
    pub count: u32,
    prompt: u32,
    backoff: Backoff,
}

impl Retries {
    pub const NONE: Self = Self { count: 0, prompt: 0, backoff: Backoff::from_millis(4, 1000) };

    pub fn next_delay(&mut self, rejection: &Rejection, runtime: &Runtime) -> Duration {
        self.count = self.count.saturating_add(1);
        match (&rejection.error, rejection.retry_after) {
            // Most conflicts are chance, and the loser is told only once the winner can be read.
            (Error::Conflict(_), _) if self.count == 1 => Duration::ZERO,
            // Many were told the same time, and must not all come back at it.
            (_, Some(least)) => least + self.backoff.draw(runtime),
            (Error::Interrupted | Error::TooOld, None) if self.prompt < PROMPT_RETRIES_MAX => {
                self.prompt += 1;
                Duration::ZERO
            }
            _ => self.backoff.draw(runtime),
        }
    }
}

/// How long a commit of so many `bytes` waits before it is sent again, each time that it has given way to a turn. Most
/// turns end within these, so its caller sees no error and need not run the transaction again.
pub(super) fn pauses_for_a_turn(bytes: usize) -> impl Iterator<Item = Duration> {
    const RESENT_BYTES_MAX: usize = 32 << 10;
    let millis: &[u64] = if bytes <= RESENT_BYTES_MAX { &[2, 2, 2, 4, 8, 16] } else { &[] };
    millis.iter().copied().map(Duration::from_millis)
}
