//! A cluster without I/O for the planner to manage. Its servers know only what the committed
//! edits say, and every edit is checked against what they really hold.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    time::Duration,
};

use ledgerline_host::Settings;
use ledgerline_protocol::{
    Address, BatchId, BatchNumber, BootId, Key, KeyRange, Machine, NodeId, Process, SYSTEM_BEGIN,
    Value, Version,
    messages::{
        control::Membership,
        storage::{Cut, InventoryReport, Measurement},
    },
    shard_map::{self, Replica, SHARDS, Shard},
    status::{Distribution, NodeClass, NodeInfo, NodeReport, NodeStatus},
};
use ledgerline_runtime::Instant;

use super::super::{Edit, Planner, Vacated};

/// The user keys are this many cells, and the system keys one more.
pub const CELLS: usize = 2048;
const TICK: Duration = Duration::from_millis(100);
const TICKS_TO_COPY: u64 = 10;
const READ_WORK: u64 = 10_000;

#[derive(Clone, Copy, Default)]
pub struct Cell {
    pub bytes: u64,
    pub reads: u64,
}

#[derive(Clone, Copy, PartialEq)]
enum Copy {
    Absent,
    DoneAt(u64),
}

pub struct Server {
    pub replica: Replica,
    pub class: NodeClass,
    pub disk_free_bytes: u64,
    /// Its shards count against `disk_free_bytes`.
    pub is_disk_small: bool,
    pub disk_error: Option<String>,
    pub down_since: Option<u64>,
    /// It does not notice that its stamp has changed.
    pub deaf: bool,
    /// Set to keep its durable mark from moving.
    pub stuck_at: Option<u64>,
    /// Each cell of a shard takes this much longer to copy than the one before it.
    pub ticks_per_cell: u64,
    /// How busy it says that it is.
    pub busy: f32,
    boot: BootId,
    stamp: Option<u64>,
    durable: u64,
    copies: Vec<Copy>,
}

pub struct Volume {
    node: NodeId,
    copies: Vec<Copy>,
    durable: u64,
}

pub struct Model {
    pub planner: Planner,
    pub servers: Vec<Server>,
    pub cells: Vec<Cell>,
    pub excluded: Vec<Machine>,
    pub lost: Vec<Machine>,
    /// Also the number of the last batch.
    pub tick: u64,
    /// Edits that changed more than the trim point.
    pub edits: usize,
    /// The last cell that a load in key order has reached.
    pub growing_end: Option<usize>,
    /// What was in the cells that servers began to copy, when they did.
    pub copied_bytes: u64,
    /// The length of the keys at which servers offer to cut.
    pub cut_bytes: usize,
    stored: BTreeMap<Key, Value>,
    revision: u64,
}

impl Server {
    fn holds(&self, cells: Range<usize>, tick: u64) -> bool {
        self.copies[cells].iter().all(|copy| matches!(copy, Copy::DoneAt(at) if *at <= tick))
    }

    /// As after corruption: the same node, with nothing on its disk.
    pub fn lose_data(&mut self) {
        self.copies.fill(Copy::Absent);
        self.stamp = None;
    }
}

impl Model {
    /// The first three servers are the founders.
    pub fn new(servers: usize) -> Self {
        let planner = Planner::new(&Settings::default(), 0, BatchNumber(0), Instant::default());
        let (cells, stored) = (vec![Cell::default(); CELLS + 1], BTreeMap::new());
        let (excluded, lost, tick, edits, revision) = Default::default();
        let mut model = Self {
            planner,
            servers: Vec::new(),
            cells,
            excluded,
            lost,
            tick,
            edits,
            growing_end: None,
            copied_bytes: 0,
            cut_bytes: key(0).len(),
            stored,
            revision,
        };
        (0..servers).for_each(|_| model.add_server());
        model.servers[..3].iter_mut().for_each(|server| server.copies.fill(Copy::DoneAt(0)));
        let founders: Vec<_> = model.servers[..3].iter().map(|of| of.replica.clone()).collect();
        let edit = model.planner.found(&founders);
        model.commit(edit);
        model
    }

    pub fn add_server(&mut self) {
        self.servers.push(Server {
            replica: replica(self.servers.len()),
            class: NodeClass::Any,
            disk_free_bytes: 1 << 50,
            is_disk_small: false,
            disk_error: None,
            down_since: None,
            deaf: false,
            stuck_at: None,
            ticks_per_cell: 0,
            busy: 0.0,
            boot: BootId(0),
            stamp: None,
            durable: self.tick,
            copies: vec![Copy::Absent; CELLS + 1],
        });
    }

    pub fn kill(&mut self, index: usize) {
        self.servers[index].down_since = Some(self.tick);
    }

    /// The planner hears of the restart from the controller, and has not asked the server since.
    pub fn restart(&mut self, index: usize) {
        self.servers[index].boot.0 += 1;
        self.planner.on_membership(&self.membership(), &self.excluded, self.now());
    }

    pub fn wipe(&mut self, index: usize) {
        self.servers[index].replica.node.0 += 1_000;
        self.servers[index].lose_data();
    }

    /// Restarts a server without its store, or without its whole folder. Returns what it had.
    pub fn unmount(&mut self, index: usize, is_whole_folder: bool) -> Volume {
        let Server { replica, copies, durable, .. } = &self.servers[index];
        let volume = Volume { node: replica.node, copies: copies.clone(), durable: *durable };
        if is_whole_folder {
            self.wipe(index)
        } else {
            self.servers[index].lose_data()
        }
        volume
    }

    /// The volume hides what the server has stored meanwhile. It is of use only if the logs reach back to it.
    pub fn mount(&mut self, index: usize, volume: Volume) {
        assert!(volume.durable >= self.trim().0, "trimmed past a store that was not mounted");
        let server = &mut self.servers[index];
        (server.replica.node, server.copies, server.stamp) = (volume.node, volume.copies, None);
    }

    pub fn fill(&mut self, bytes: u64) {
        self.cells[..CELLS].iter_mut().for_each(|cell| cell.bytes = bytes / CELLS as u64);
    }

    /// A new distributor takes over.
    pub fn restart_planner(&mut self) {
        self.planner = Planner::new(&Settings::default(), self.revision, self.trim(), self.now());
        self.shards().into_iter().for_each(|shard| self.planner.restore(shard));
        let rows = self.stored.range(Vacated::ROWS.begin..Vacated::ROWS.end);
        rows.for_each(|(key, value)| self.planner.restore_vacated(key, value));
        self.planner.on_committed();
    }

    pub fn run(&mut self, seconds: u64) {
        (0..seconds * 10).for_each(|_| self.step());
    }

    pub fn step(&mut self) {
        self.tick += 1;
        self.planner.on_membership(&self.membership(), &self.excluded, self.now());
        for index in 0..self.servers.len() {
            let inventory_report = self.serve(index);
            self.planner.on_inventory(self.servers[index].replica.node, inventory_report);
        }
        if self.tick.is_multiple_of(5) {
            self.survey();
        }
        if let Some(edit) = self.planner.plan(self.now()) {
            self.commit(edit);
        }
    }

    pub fn summary(&mut self) -> Distribution {
        self.planner.summary(self.now()).expect("every server has been asked")
    }

    pub fn shards(&self) -> Vec<Shard> {
        let rows = self.stored.range(SHARDS.begin..SHARDS.end);
        rows.map(|(_, value)| Shard::decode(value).unwrap()).collect()
    }

    pub fn trim(&self) -> BatchNumber {
        BatchNumber(self.number(shard_map::TRIM_KEY))
    }

    /// What each server really holds.
    pub fn totals(&self, of: impl Fn(&Cell) -> u64) -> Vec<u64> {
        let total = |server: &Server| {
            let held = (0..CELLS).filter(|&cell| server.holds(cell..cell + 1, self.tick));
            held.map(|cell| of(&self.cells[cell])).sum()
        };
        self.servers.iter().map(total).collect()
    }

    fn now(&self) -> Instant {
        Instant(TICK * self.tick as u32)
    }

    fn number(&self, key: &[u8]) -> u64 {
        self.stored.get(key).map_or(0, |value| shard_map::decode_number(value).unwrap())
    }

    pub fn assignments(&self, node: NodeId) -> Vec<KeyRange> {
        let KeyRange { begin, end } = shard_map::assignments(node);
        let rows = self.stored.range(begin..end);
        rows.map(|(key, value)| shard_map::assigned_range(key, value)).collect()
    }

    fn membership(&self) -> Membership {
        let status = |server: &Server| {
            let held = (0..CELLS)
                .filter(|&it| server.is_disk_small && server.holds(it..it + 1, self.tick));
            let held_bytes = held.map(|cell| self.cells[cell].bytes).sum();
            let down_for = server.down_since.map(|since| TICK * (self.tick - since) as u32);
            let mut status = status(&server.replica, batch_id(self.tick));
            status.info.class = server.class;
            status.report.busy = server.busy;
            status.info.process.boot = server.boot;
            status.report.disk_free_bytes = server.disk_free_bytes.saturating_sub(held_bytes);
            status.report.disk_error.clone_from(&server.disk_error);
            NodeStatus { down_for, ..status }
        };
        let nodes = self.servers.iter().map(status).collect();
        Membership { nodes, listening_for: self.now().0, lost: self.lost.clone() }
    }

    fn serve(&mut self, index: usize) -> Option<InventoryReport> {
        let (node, tick) = (self.servers[index].replica.node, self.tick);
        let (stamp, assigned) = (self.number(&shard_map::stamp_key(node)), self.assignments(node));
        if self.servers[index].down_since.is_some() {
            return None;
        }
        self.wait_for_sources(index);
        let server = &mut self.servers[index];
        if server.stamp != Some(stamp) && !server.deaf {
            let old = std::mem::replace(&mut server.copies, vec![Copy::Absent; CELLS + 1]);
            for (place, cell) in assigned.iter().flat_map(|range| (0..).zip(cells_of(range))) {
                let done_at = tick + TICKS_TO_COPY + place * server.ticks_per_cell;
                let is_new = old[cell] == Copy::Absent;
                server.copies[cell] = if is_new { Copy::DoneAt(done_at) } else { old[cell] };
                self.copied_bytes += if is_new { self.cells[cell].bytes } else { 0 };
            }
            server.stamp = Some(stamp);
        }
        server.durable = server.stuck_at.unwrap_or(tick);
        let is_copying = |copy: &Copy| matches!(copy, Copy::DoneAt(at) if *at > tick);
        let lacking = assigned.into_iter().filter_map(|range| {
            let first = cells_of(&range).position(|cell| is_copying(&server.copies[cell]))?;
            let begin =
                if first == 0 { range.begin.clone() } else { key(cells_of(&range).start + first) };
            Some(KeyRange::new(begin, range.end))
        });
        let (stamp, durable) = (server.stamp, batch_id(server.durable));
        let lacking = Vec::from_iter(lacking);
        Some(InventoryReport {
            node,
            stamp,
            durable,
            lacking_in_quarantine: lacking.clone(),
            lacking,
        })
    }

    /// A copy that is due waits for as long as no running server has the cell.
    fn wait_for_sources(&mut self, index: usize) {
        for cell in 0..=CELLS {
            let is_source =
                |it: &Server| it.down_since.is_none() && it.holds(cell..cell + 1, self.tick - 1);
            if self.servers[index].copies[cell] == Copy::DoneAt(self.tick)
                && !self.servers.iter().any(is_source)
            {
                self.servers[index].copies[cell] = Copy::DoneAt(self.tick + 1);
            }
        }
    }

    fn survey(&mut self) {
        let mut answers = BTreeMap::<_, Vec<_>>::new();
        for range in self.planner.next_survey().into_values().flatten() {
            let cells = &self.cells[cells_of(&range)];
            answers.entry(range).or_default().push(Measurement {
                bytes: cells.iter().map(|cell| cell.bytes).sum(),
                read_work: cells.iter().map(|cell| cell.reads * READ_WORK).sum(),
                ..Measurement::default()
            });
        }
        for cut_request in self.planner.on_survey(answers) {
            let cuts = self.cuts(&cut_request.range, cut_request.cut);
            let reach = self.growing_end.map(key).filter(|key| *key > cut_request.range.begin);
            let growing_end =
                reach.map(|reach| KeyRange::new(reach, cut_request.range.end.clone()));
            let growing_end = growing_end.filter(|end| !end.is_empty());
            let written_bytes_per_second = if growing_end.is_some() { 100 << 20 } else { 0 };
            let answer = Measurement {
                cuts,
                growing_end,
                written_bytes_per_second,
                ..Measurement::default()
            };
            self.planner.on_cuts(cut_request.range, answer);
        }
    }

    fn cuts(&self, range: &KeyRange, cut: Cut) -> Vec<Key> {
        let reads: u64 = self.cells[cells_of(range)].iter().map(|cell| cell.reads).sum();
        let (size, piece): (fn(&Cell) -> u64, u64) = match cut {
            Cut::EveryBytes(bytes) => (|cell| cell.bytes, bytes),
            Cut::ByTraffic(pieces) => (|cell| cell.reads, reads / u64::from(pieces)),
        };
        let (mut cuts, mut sum) = (Vec::new(), 0);
        for cell in cells_of(range) {
            if sum >= piece.max(1) {
                let padding = vec![0; self.cut_bytes - key(cell).len()];
                cuts.push([&key(cell)[..], &padding].concat().into());
                sum = 0;
            }
            sum += size(&self.cells[cell]);
        }
        cuts
    }

    fn commit(&mut self, edit: Edit) {
        assert_eq!(edit.revision, self.revision + 1);
        self.revision = edit.revision;
        let is_for_trimming = |key: &Key| key.starts_with(shard_map::TRIM_KEY);
        self.edits += usize::from(!edit.writes.keys().all(is_for_trimming));
        let (before, trim_before) = (self.shards(), self.trim());
        for (key, value) in edit.writes {
            match value {
                Some(value) => self.stored.insert(key, value),
                None => self.stored.remove(&key),
            };
        }
        self.planner.on_committed();
        let after = self.shards();
        self.check_layout(&after);
        after.iter().for_each(|shard| self.check_change(&before, shard, self.trim() > trim_before));
    }

    fn check_layout(&self, shards: &[Shard]) {
        assert!(shards[0].range.begin.is_empty());
        assert!(shards.is_sorted_by(|left, right| left.range.end == right.range.begin));
        assert_eq!(shards.last().unwrap().range, KeyRange::SYSTEM);
        for node in self.servers.iter().map(|server| server.replica.node) {
            let own = shards.iter().filter(|shard| shard.assignees().any(|to| to.node == node));
            let own: Vec<_> = own.map(|shard| shard.range.clone()).collect();
            assert_eq!(self.assignments(node), own);
        }
    }

    /// Whether a storage machine has been declared lost, and no other that `shard` could be waiting
    /// for is out of order.
    fn has_lost_an_owner_of(&self, shard: &Shard) -> bool {
        let storage = self.servers.iter().filter(|it| it.class != NodeClass::Pipeline);
        let (lost, others): (Vec<_>, Vec<_>) = storage
            .filter(|it| !shard.owners.contains(&it.replica))
            .partition(|it| self.lost.contains(&it.replica.machine));
        !lost.is_empty()
            && others.iter().all(|it| it.down_since.is_none() && it.disk_error.is_none())
    }

    fn check_change(&self, before: &[Shard], shard: &Shard, trimmed: bool) {
        let server = |of: &Replica| self.servers.iter().find(|is| is.replica.node == of.node);
        let has_copy = |owner: &Replica| {
            server(owner).is_some_and(|server| {
                server.holds(cells_of(&shard.range), self.tick) && server.durable >= self.trim().0
            })
        };
        for assignee in shard.assignees().filter_map(server).filter(|_| trimmed) {
            assert!(assignee.durable >= self.trim().0, "trimmed what a server still needs");
        }
        let Some(old) = before.iter().find(|old| old.range.contains(&shard.range.begin)) else {
            return;
        };
        let is_among = |all: &[Replica], one: &Replica| all.iter().any(|of| of.node == one.node);
        for owner in shard.owners.iter().filter(|owner| !is_among(&old.owners, owner)) {
            assert!(has_copy(owner), "made an owner of a server without a usable copy");
            assert!(server(owner).unwrap().stamp >= old.moving.as_ref().map(|moving| moving.id));
        }
        let machines_with_copies = |owners: &[Replica], counts: &dyn Fn(&Replica) -> bool| {
            let holders = owners.iter().filter(|owner| counts(owner) && has_copy(owner));
            holders.map(|owner| &owner.machine).collect::<BTreeSet<_>>().len()
        };
        let copies = machines_with_copies(&shard.owners, &|_| true);
        let is_lost = |owner: &Replica| self.lost.contains(&owner.machine);
        let survivors = machines_with_copies(&old.owners, &|old| !is_lost(old));
        for dropped in old.owners.iter().filter(|owner| !is_among(&shard.owners, owner)) {
            // The shards of a lost machine have two copies while there is no room for a third.
            let is_full_fallback = server(dropped).is_some_and(|it| {
                it.class == NodeClass::Pipeline
                    && it.disk_free_bytes <= Settings::default().disk_reserve_bytes
            });
            let needed = match is_lost(dropped) {
                true => survivors.max(1),
                false if is_full_fallback && self.has_lost_an_owner_of(shard) => 2,
                false => 3,
            };
            assert!(copies >= needed, "dropped an owner that was needed");
        }
    }
}

pub fn replica(index: usize) -> Replica {
    let (address, machine) = (Address::new(format!("n{index}:1")), format!("m{index}"));
    Replica { node: NodeId(index as u64), address, machine: Machine::new(machine), zone: None }
}

pub fn status(replica: &Replica, watermark: BatchId) -> NodeStatus {
    let Replica { node: id, address, machine, zone } = replica.clone();
    let process = Process { address, machine, boot: BootId(0) };
    let report = NodeReport { disk_free_bytes: 1 << 50, watermark, ..NodeReport::default() };
    let info = NodeInfo { id, process, class: NodeClass::Any, zone, release: Default::default() };
    NodeStatus { info, down_for: None, problem: None, roles: Vec::new(), report }
}

pub fn batch_id(tick: u64) -> BatchId {
    BatchId { number: BatchNumber(tick), version: Version(tick * 100_000) }
}

pub fn key(cell: usize) -> Key {
    (cell as u32).to_be_bytes().to_vec().into()
}

pub fn cells_of(range: &KeyRange) -> Range<usize> {
    let cell = |key: &[u8]| match key {
        [] => 0,
        SYSTEM_BEGIN => CELLS,
        [0xff, 0xff] => CELLS + 1,
        _ => u32::from_be_bytes(*key.first_chunk().unwrap()) as usize,
    };
    cell(&range.begin)..cell(&range.end)
}
