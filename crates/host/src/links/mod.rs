//! What a node has learned about its links. `health::probes` finds it out, and complaints quote it.

mod loss;

use std::{collections::BTreeMap, time::Duration};

use ledgerline_protocol::{Address, Process, status::Packets};
use ledgerline_runtime::{Instant, Runtime};

use self::loss::PacketLoss;

#[derive(Default)]
pub struct Prober {
    pub links: BTreeMap<Address, Link>,
    pub is_bystander: bool,
    pub probes_sent: u64,
    pub loss: PacketLoss,
}

pub struct Link {
    pub peer: Process,
    pub last_probed: Option<Instant>,
    pub is_probe_pending: bool,
    /// When a probe last went with a full packet, and the largest that the link has had.
    pub last_padded: Instant,
    pub packet_bytes: usize,
    /// `None` until it has been found to work, or not to.
    pub works: Option<bool>,
    pub round_trip: Option<Duration>,
    /// The longer of the last probe's two round trips.
    pub slower_trip: Duration,
    /// Of this node's connection and of the peer's, at the last probe.
    pub packets: [Packets; 2],
}

impl Prober {
    /// On how many links packets have lately been lost, even if the probes that would tell are held up.
    pub fn lossy_peers_now(&self, runtime: &Runtime) -> u32 {
        let working = self.links.iter().filter(|(_, link)| link.works == Some(true));
        let unsampled =
            working.map(|(at, it)| (&it.peer.machine, it.packets[0], runtime.packets_to(at)));
        self.loss.lossy_peers_with(unsampled, runtime.now())
    }
}
