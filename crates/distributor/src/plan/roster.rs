//! What is known of each storage server: from the controller, whether it is up, and from the server
//! itself, what it holds.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use ledgerline_host::Settings;
use ledgerline_protocol::{
    BatchNumber, BootId, Key, KeyRange, Machine, NodeId, Version,
    limits::VERSIONS_PER_SECOND,
    messages::{control::Membership, storage::InventoryReport},
    shard_map::{Replica, Revision},
    status::{NodeClass, NodeReport, NodeStatus},
};
use ledgerline_runtime::{Instant, provoke};

/// A server that was emptied for being stuck looks well again at once. For this multiple of
/// `replace_after`, it gets data only in a repair.
const AVOIDED_FACTOR: u32 = 30;
/// A server is short of time if it is busier than this, averaged over about so long.
const STRAIN_MAX: f32 = 0.7;
const STRAIN_SPAN: Duration = Duration::from_secs(5);

pub struct Server {
    /// The server's last known address, which the map may not have yet.
    pub replica: Replica,
    /// The server's last inventory, however old.
    pub inventory_report: Option<InventoryReport>,
    /// Less what the server has yet to write.
    pub disk_free_bytes: u64,
    /// How much of its processor or its disk it has lately needed, from 0 to 1, and as of when.
    strain: (f32, Instant),
    /// The controller counts the server as up, and its disk works.
    up: bool,
    /// The controller counts the server as up, but it reports a disk error. It may still be read.
    is_disabled: bool,
    /// Whether the server answered the last request for an inventory, if there has been one.
    answering: Option<bool>,
    /// The server's process, as the controller last knew it.
    boot: Option<BootId>,
    /// The last inventory may be from an earlier process, which may have had another store.
    is_inventory_outdated: bool,
    /// Another disk has taken the server's address, or it is `lost`.
    gone: bool,
    /// An operator has declared that the server will never be back.
    lost: bool,
    /// The server is of the pipeline class, and so is given shards only when no other can take
    /// them.
    is_fallback: bool,
    excluded: bool,
    /// How many versions the server's durable version was behind the cluster's when it last
    /// advanced.
    lag: u64,
    /// The cluster's version when the server was last seen to keep up, or to gain ground.
    progressed_at: Version,
    troubled_since: Option<Instant>,
    /// When the server first came back in its present trouble. A later restart earns it no more time.
    returned_at: Option<Instant>,
    /// The server is gone, or has been in trouble for so long that its copies are made anew
    /// elsewhere.
    failed: bool,
    avoided_until: Option<Instant>,
    /// The server's folder may be hidden when the volume with a [stranded](super::stranded) shard returns.
    barred: bool,
}

pub struct Roster {
    servers: BTreeMap<NodeId, Server>,
    replace_after: Duration,
    /// A server that only loses ground while this many versions pass is stuck. It has to go, or
    /// it would pin the logs as surely as a dead one.
    stuck_after_versions: u64,
    /// The cluster's version at the last review.
    reviewed_at: Version,
    /// An operator has declared a machine lost, and no other that is for storage is down or has a disk
    /// error.
    accepts_two_copies: bool,
    lost: Vec<Machine>,
}

impl Server {
    fn new(replica: Replica, now: Instant) -> Self {
        Self {
            replica,
            inventory_report: None,
            disk_free_bytes: 0,
            strain: (0.0, now),
            up: false,
            is_disabled: false,
            answering: None,
            boot: None,
            is_inventory_outdated: false,
            gone: false,
            lost: false,
            is_fallback: false,
            excluded: false,
            lag: u64::MAX,
            progressed_at: Version(0),
            troubled_since: Some(now),
            returned_at: None,
            failed: false,
            avoided_until: None,
            barred: false,
        }
    }

    /// Whether the server is running, whatever the state of its disk.
    pub fn is_running(&self) -> bool {
        self.up || self.is_disabled
    }

    pub fn is_inventory_outdated(&self) -> bool {
        self.is_inventory_outdated
    }

    /// Whether the server works at this moment, as far as anyone knows.
    pub fn is_healthy(&self) -> bool {
        self.troubled_since.is_none()
    }

    pub fn is_short_of_time(&self) -> bool {
        self.strain.0 > STRAIN_MAX
    }

    pub fn has_failed(&self) -> bool {
        self.failed
    }

    pub fn is_gone(&self) -> bool {
        self.gone
    }

    pub fn is_lost(&self) -> bool {
        self.lost
    }

    pub fn is_fallback(&self) -> bool {
        self.is_fallback
    }

    /// Whether data may stay on the server. On a fallback server it stays only until there is a
    /// better place.
    pub fn is_staying(&self) -> bool {
        !self.failed && !self.excluded
    }

    pub fn is_barred(&self) -> bool {
        self.barred
    }

    /// Whether data may be moved to the server, once any passing trouble is over.
    pub fn may_take_shards(&self) -> bool {
        self.is_staying() && !self.barred
    }

    /// Whether data may be moved to the server now.
    pub fn is_eligible(&self) -> bool {
        self.is_healthy() && self.may_take_shards()
    }

    /// Whether balancing gives the server an equal part of the load.
    pub fn takes_a_share(&self) -> bool {
        self.is_staying() && !self.is_fallback && self.avoided_until.is_none()
    }

    pub fn troubled_for(&self, now: Instant) -> Duration {
        self.troubled_since.map_or(Duration::ZERO, |since| now - since)
    }

    pub fn durable(&self) -> Option<BatchNumber> {
        self.inventory_report.as_ref().map(|inventory_report| inventory_report.durable.number)
    }

    /// Whether the server works, and the logs still have all that it has not made durable.
    pub fn is_current(&self, trim: BatchNumber) -> bool {
        self.is_healthy() && self.durable() >= Some(trim)
    }

    /// Whether it has a whole, durable copy of a range that was assigned to it by `revision`.
    ///
    /// An answer from before that revision proves nothing: the server may have the range left
    /// over from an earlier stay, and be about to drop it.
    pub fn holds(&self, range: &KeyRange, revision: Revision, trim: BatchNumber) -> bool {
        self.is_healthy() && self.reports_whole(range, revision, trim)
    }

    /// Like [`Self::holds`], but the server may be stuck, or unable to write its disk.
    pub fn reports_whole(&self, range: &KeyRange, revision: Revision, trim: BatchNumber) -> bool {
        self.usable_inventory(trim).is_some_and(|inventory_report| {
            inventory_report.stamp >= Some(revision)
                && first_lack(inventory_report, range).is_none()
        })
    }

    /// Whether the server follows the logs for all of `range`, in its live store or in quarantined ones.
    pub fn reports_in_quarantine(&self, range: &KeyRange, trim: BatchNumber) -> bool {
        let inventory_report = self.usable_inventory(trim);
        inventory_report.is_some_and(|it| first_within(&it.lacking_in_quarantine, range).is_none())
    }

    /// The server's inventory, if it still answers, and the logs reach back to what it has on disk.
    pub fn usable_inventory(&self, trim: BatchNumber) -> Option<&InventoryReport> {
        let is_heard = self.is_running() && self.answering == Some(true);
        self.inventory_report.as_ref().filter(|it| is_heard && it.durable.number >= trim)
    }

    /// Whether the server cannot write its disk, but says that it has `range`. That is no copy to
    /// count on, but it can be copied from: the three owners of a shard fill up together.
    pub fn is_disabled_with(&self, range: &KeyRange) -> bool {
        self.is_disabled
            && self.answering == Some(true)
            && self.inventory_report.as_ref().is_some_and(|it| first_lack(it, range).is_none())
    }

    /// Whether the server has last said that it has yet to copy some of `range`.
    pub fn lacks(&self, range: &KeyRange) -> bool {
        self.inventory_report.as_ref().is_some_and(|it| first_lack(it, range).is_some())
    }

    /// The end of the first stretch that the server has last said it lacks, of those that touch `range`.
    pub fn lacks_until(&self, range: &KeyRange) -> Option<&Key> {
        first_lack(self.inventory_report.as_ref()?, range).map(|lack| &lack.end)
    }

    /// The key from which the server has said that it has all the rest of `range`.
    pub fn holds_from(&self, range: &KeyRange, revision: Revision) -> Key {
        let inventory_report =
            self.inventory_report.as_ref().filter(|it| it.stamp >= Some(revision));
        let Some(InventoryReport { lacking, .. }) = inventory_report else {
            return range.end.clone();
        };
        let last = lacking[..lacking.partition_point(|lack| lack.begin < range.end)].last();
        last.map_or(&range.begin, |lack| (&lack.end).clamp(&range.begin, &range.end)).clone()
    }

    fn on_status(&mut self, status: &NodeStatus, now: Instant) {
        let boot = status.info.process.boot;
        if self.boot.replace(boot).is_some_and(|earlier| earlier != boot) {
            self.answering = None;
            self.is_inventory_outdated = self.inventory_report.is_some();
        }
        if !self.is_running() && status.down_for.is_none() {
            self.returned_at.get_or_insert(now);
        }
        self.replica = status.info.replica();
        self.gone = false;
        self.is_fallback = status.info.class == NodeClass::Pipeline;
        self.up = status.down_for.is_none() && status.report.disk_error.is_none();
        self.is_disabled = !self.up;
        let unwritten = status.report.storage.as_ref().map_or(0, |it| it.unwritten_bytes);
        self.disk_free_bytes = status.report.disk_free_bytes.saturating_sub(unwritten);
        self.note_strain(&status.report, now);
        if let Some(silence) = status.down_for {
            self.on_silence(silence, now);
        }
    }

    /// Time that a virtual machine's host withholds is no need of the server's.
    fn note_strain(&mut self, report: &NodeReport, now: Instant) {
        let mut storage = report.storage.iter();
        let is_disk_behind = storage.any(|it| it.is_refusing_reads || !it.write_backlog.is_zero());
        let present =
            if is_disk_behind { 1.0 } else { report.busy * (1.0 - report.withheld_share) };
        let (mean, at) = self.strain;
        let aged = (now - at).div_duration_f32(STRAIN_SPAN).min(1.0);
        let is_provoked = provoke("distributor: took a server to be short of time");
        self.strain = (if is_provoked { 1.0 } else { mean + (present - mean) * aged }, now);
    }

    /// Notes how long the server has been silent. The controller may have been counting for longer
    /// than this distributor has run.
    fn on_silence(&mut self, silence: Duration, now: Instant) {
        (self.up, self.is_disabled) = (false, false);
        let since = Instant(now.0.saturating_sub(silence));
        self.troubled_since = Some(self.troubled_since.map_or(since, |known| known.min(since)));
    }
}

impl Roster {
    pub fn new(settings: &Settings) -> Self {
        // Storage may keep a window of versions in memory before it makes any durable.
        let stuck_after_versions = 2 * settings.window_versions + 5 * VERSIONS_PER_SECOND;
        let replace_after = settings.replace_after;
        Self {
            servers: BTreeMap::new(),
            replace_after,
            stuck_after_versions,
            reviewed_at: Version(0),
            accepts_two_copies: false,
            lost: Vec::new(),
        }
    }

    /// A server that the map names.
    pub fn server(&self, node: NodeId) -> &Server {
        &self.servers[&node]
    }

    pub fn boot_of(&self, node: NodeId) -> Option<BootId> {
        self.servers.get(&node)?.boot
    }

    pub fn servers(&self) -> impl Iterator<Item = &Server> {
        self.servers.values()
    }

    pub fn accepts_two_copies(&self) -> bool {
        self.accepts_two_copies
    }

    pub fn is_declared_lost(&self, machine: &Machine) -> bool {
        self.lost.contains(machine)
    }

    pub fn has_asked_all(&self) -> bool {
        let mut up = self.servers().filter(|server| server.up).peekable();
        up.peek().is_some() && up.all(|server| server.answering.is_some())
    }

    pub fn register(&mut self, replica: &Replica, now: Instant) {
        self.servers.entry(replica.node).or_insert_with(|| Server::new(replica.clone(), now));
    }

    pub fn on_membership(&mut self, membership: &Membership, excluded: &[Machine], now: Instant) {
        let mut heard = BTreeMap::<NodeId, &NodeStatus>::new();
        for status in &membership.nodes {
            // A node that has moved is listed at its old address too.
            let latest = heard.entry(status.info.id).or_insert(status);
            if status.down_for < latest.down_for {
                *latest = status;
            }
            if status.down_for.is_none() {
                self.register(&status.info.replica(), now);
            }
        }
        let mut storage = heard.values().filter(|status| status.info.class != NodeClass::Pipeline);
        let is_awaited = |status: &&NodeStatus| {
            (status.down_for.is_some() || status.report.disk_error.is_some())
                && !membership.lost.contains(&status.info.process.machine)
        };
        self.accepts_two_copies = !membership.lost.is_empty() && !storage.any(is_awaited);
        self.lost.clone_from(&membership.lost);
        let taken = |replica: &Replica| {
            membership.nodes.iter().any(|status| status.info.process.address == replica.address)
        };
        for (node, server) in &mut self.servers {
            if let Some(status) = heard.get(node) {
                server.on_status(status, now);
            } else {
                server.gone = taken(&server.replica);
                server.on_silence(membership.listening_for, now);
            }
            server.lost = !server.up && membership.lost.contains(&server.replica.machine);
            server.gone |= server.lost;
            server.excluded = excluded.contains(&server.replica.machine);
        }
    }

    /// Takes in an inventory, or `None` if the server did not answer. Returns the ranges that it
    /// used to lack whole, and no longer does.
    pub fn on_inventory(
        &mut self,
        node: NodeId,
        inventory_report: Option<InventoryReport>,
        version: Version,
    ) -> Vec<KeyRange> {
        let Some(server) = self.servers.get_mut(&node) else { return Vec::new() };
        let inventory_report =
            inventory_report.filter(|answer| answer.node == node && answer.stamp.is_some());
        server.answering = Some(inventory_report.is_some());
        let Some(inventory_report) = inventory_report else { return Vec::new() };
        server.is_inventory_outdated = false;
        if server.durable() != Some(inventory_report.durable.number) {
            let lag = version.since(inventory_report.durable.version);
            if lag < server.lag.max(self.stuck_after_versions) {
                server.progressed_at = version;
            }
            server.lag = lag;
        }
        let mut shrunk = server.inventory_report.take().map_or(Vec::new(), |before| before.lacking);
        shrunk.retain(|range| {
            !first_lack(&inventory_report, range).is_some_and(|lack| lack.covers(range))
        });
        server.inventory_report = Some(inventory_report);
        shrunk
    }

    /// Bars `awaited`, any other node at one of their addresses, and any on their machines that owns no
    /// shard yet. The other owners there may be all that repairs have, in a cluster of three machines.
    pub fn bar_successors_of(
        &mut self,
        awaited: &BTreeSet<Replica>,
        is_owner: impl Fn(NodeId) -> bool,
    ) {
        let nodes = BTreeSet::from_iter(awaited.iter().map(|it| it.node));
        let addresses = BTreeSet::from_iter(awaited.iter().map(|it| &it.address));
        let machines = BTreeSet::from_iter(awaited.iter().map(|it| &it.machine));
        for Server { replica, barred, .. } in self.servers.values_mut() {
            *barred = nodes.contains(&replica.node)
                || addresses.contains(&replica.address)
                || machines.contains(&replica.machine) && !is_owner(replica.node);
        }
    }

    /// Judges every server anew, and forgets those that are down and that the map does not name.
    pub fn review(&mut self, in_use: impl Fn(NodeId) -> bool, version: Version, now: Instant) {
        // A restore or an import makes versions leap, and no server has lost ground by that.
        let step = version.since(std::mem::replace(&mut self.reviewed_at, version));
        if step > self.stuck_after_versions / 4 {
            for server in self.servers.values_mut() {
                server.progressed_at = server.progressed_at.plus(step);
                server.lag = server.lag.saturating_add(step);
            }
        }
        self.servers.retain(|&node, server| {
            let in_use = in_use(node);
            if !in_use {
                server.progressed_at = version;
            }
            let stuck = version.since(server.progressed_at) > self.stuck_after_versions;
            let sound = server.up && server.answering == Some(true) && !stuck;
            server.troubled_since = if sound { None } else { server.troubled_since.or(Some(now)) };
            server.returned_at.take_if(|_| sound);
            // A server that has been away looks stuck until it has replayed the logs.
            let is_catching_up =
                server.up && server.returned_at.is_some_and(|at| now - at <= self.replace_after);
            let is_overdue = server.troubled_for(now) > self.replace_after;
            server.failed = server.gone || is_overdue && (server.failed || !is_catching_up);
            if server.failed && server.up && stuck && !is_catching_up {
                server.avoided_until = Some(now + self.replace_after * AVOIDED_FACTOR);
            }
            server.avoided_until.take_if(|end| *end <= now || !server.up);
            in_use || server.up
        });
    }
}

fn first_lack<'a>(inventory_report: &'a InventoryReport, range: &KeyRange) -> Option<&'a KeyRange> {
    first_within(&inventory_report.lacking, range)
}

fn first_within<'a>(lacking: &'a [KeyRange], range: &KeyRange) -> Option<&'a KeyRange> {
    let nearest = lacking.get(lacking.partition_point(|lack| lack.end <= range.begin));
    nearest.filter(|lack| lack.intersects(range))
}
