//! Where a change feed's reader has got to.

use std::{fmt, str::FromStr};

use ledgerline_protocol::{GenerationId, Version, site::LocalMark};

/// A version, and the history that it is of. Save it as text, and `parse` it to go on.
///
/// Another cluster, a clone, and a cluster after `force-recover` may all reach the same version with
/// other data. A feed refuses a position of another history. One that is made `from` a bare version
/// names none, and is taken for a version of whichever cluster is asked.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Position {
    pub(crate) version: Version,
    /// The random part of the id of the generation that reached the version.
    history: Option<u64>,
    /// Set if that history is shared between sites.
    local: Option<LocalMark>,
}

impl Position {
    pub fn version(self) -> Version {
        self.version
    }

    pub(crate) fn new(version: Version, generation: GenerationId) -> Self {
        Self { version, history: Some(generation.attempt), local: LocalMark::of(generation) }
    }

    pub(crate) fn is_of_same_generation(self, other: Self) -> bool {
        (self.history, self.local) == (other.history, other.local)
    }

    pub(crate) fn may_be_of(self, generation: GenerationId) -> bool {
        self.history.is_none_or(|history| history == generation.attempt)
            && !self.local.zip(LocalMark::of(generation)).is_some_and(|(a, b)| a.contradicts(b))
    }
}

impl From<Version> for Position {
    fn from(version: Version) -> Self {
        Self { version, history: None, local: None }
    }
}

/// Readers keep this text across releases.
impl fmt::Display for Position {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}", self.version.0)?;
        self.history.map_or(Ok(()), |history| write!(f, "@{history:016x}"))?;
        self.local.map_or(Ok(()), |LocalMark(mark)| write!(f, "{mark:016x}"))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a position looks like 7371020@5f0c29d1a4b7e386")]
pub struct BadPosition;

impl FromStr for Position {
    type Err = BadPosition;

    fn from_str(text: &str) -> Result<Self, BadPosition> {
        let (version, history) = text.split_once('@').map_or((text, None), |(v, h)| (v, Some(h)));
        let (history, local) = match history.and_then(|it| it.split_at_checked(16)) {
            Some((history, local)) if !local.is_empty() => (Some(history), Some(local)),
            _ => (history, None),
        };
        let number = |it: &str| {
            u64::from_str_radix(it, 16).ok().filter(|_| it.len() == 16).ok_or(BadPosition)
        };
        Ok(Self {
            version: Version(version.parse().map_err(|_| BadPosition)?),
            history: history.map(number).transpose()?,
            local: local.map(number).transpose()?.map(LocalMark),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_position_is_saved_as_text() {
        let named = Position::new(Version(7), GenerationId { ordinal: 3, attempt: 0xabc });
        for (position, text) in [(named, "7@0000000000000abc"), (Version(7).into(), "7")] {
            assert_eq!((position.to_string().as_str(), text.parse()), (text, Ok(position)));
        }
        for text in ["", "7@", "7@abc", "@0000000000000abc", "-7", "7@000000000000000g"] {
            assert_eq!(text.parse::<Position>(), Err(BadPosition), "{text}");
        }
    }
}
