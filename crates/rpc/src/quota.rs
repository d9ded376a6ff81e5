//! Sharing some memory among callers, so that none can take it all.
//!
//! A connection gets no more than it leaves free, and all of a client's connections no more than
//! twice that. So there is room for the next client, and one greedy connection leaves room for the
//! honest ones that share its certificate and host.

use std::{collections::hash_map::Entry, hash::Hash};

use ledgerline_runtime::ClientId;
use rustc_hash::FxHashMap;

/// A connection may have this much, whatever the others have.
const ASSURED_BYTES: usize = 4 << 10;

/// One connection to this node. No later one gets the same id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct CallerId {
    pub client: ClientId,
    pub connection: u64,
}

#[derive(Default)]
pub struct Quota {
    bytes: usize,
    by_client: FxHashMap<ClientId, usize>,
    by_connection: FxHashMap<u64, usize>,
}

impl Quota {
    /// Counts `bytes` until they are released, if there is room for them.
    pub fn take(&mut self, caller: CallerId, bytes: usize, bytes_max: usize) -> bool {
        let free = bytes_max.saturating_sub(self.bytes);
        let own = self.by_connection.get(&caller.connection).copied().unwrap_or(0);
        let clients = self.by_client.get(&caller.client).copied().unwrap_or(0);
        let has_room = own + bytes <= ASSURED_BYTES || own.max(clients / 2).max(bytes) <= free;
        if has_room {
            self.bytes += bytes;
            self.by_connection.insert(caller.connection, own + bytes);
            self.by_client.insert(caller.client, clients + bytes);
        }
        has_room
    }

    pub fn release(&mut self, caller: CallerId, bytes: usize) {
        self.bytes -= bytes;
        subtract(&mut self.by_connection, caller.connection, bytes);
        subtract(&mut self.by_client, caller.client, bytes);
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// What is held apart from the client that holds most. It looks at every client.
    pub fn bytes_of_others(&self) -> usize {
        self.bytes - self.by_client.values().max().unwrap_or(&0)
    }
}

fn subtract<K: Eq + Hash>(accounts: &mut FxHashMap<K, usize>, key: K, bytes: usize) {
    let Entry::Occupied(mut account) = accounts.entry(key) else { panic!("released, never taken") };
    *account.get_mut() = account.get().checked_sub(bytes).expect("released more than was taken");
    if *account.get() == 0 {
        account.remove();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_connection_gets_half_and_a_client_two_thirds() {
        let mut quota = Quota::default();
        let mut fill = |client, connections: std::ops::Range<u64>| {
            let callers =
                connections.map(|connection| CallerId { client: ClientId(client), connection });
            let taken =
                callers.map(|it| (0..).take_while(|_| quota.take(it, 10_000, 3_000_000)).count());
            taken.sum::<usize>()
        };
        assert_eq!([fill(0, 0..1), fill(0, 1..1000), fill(1, 1000..1001)], [151, 50, 50]);
    }
}
