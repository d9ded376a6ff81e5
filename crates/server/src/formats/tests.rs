//! Compares each format with its committed sample.

use std::{
    fmt::Write as _,
    fs,
    path::{Path, PathBuf},
    rc::Rc,
    sync::Arc,
};

use ledgerline_backup::{
    self as backup,
    job::{Job, Progress, Schedule},
    manifest::{BackupId, ClockReading, Entry, Label, LogFile, Object, Page, PageLink},
    restore::{CheckpointLayout, Failure, Goal, Part, Phase, Restore, Sizes, Trouble},
};
use ledgerline_coordinator::acceptor::Register;
use ledgerline_distributor::plan::{Samples, Vacated};
use ledgerline_host::{cursor::Leaps, twin_file};
use ledgerline_log::{
    frame::{Frame, Item, Spooled},
    index::{Extent, Index, Listing},
    segment,
    segment_name::SegmentName,
};
use ledgerline_protocol::{
    Address, Ballot, BatchId, BatchNumber, BootId, ClusterId, ClusterState, CommitId,
    Configuration, Coordinators, Founding, FoundingId, Generation, GenerationId, KeyRange, LogSet,
    Machine, Mutation, MutationKind, Mutations, NodeId, Process, ResolverPartition, Run, Version,
    Zone,
    holds::{self, Hold},
    lineage::{Branch, BranchKind, BranchPoint},
    locks::{RangeLock, RangeLocks},
    messages::{
        coordinator::{Proposal, Tenure},
        log::{Batch, ChunkedCommit, Decision, Payload, PayloadId, StagedChunk, Stripe},
    },
    shard_map::{self, DistributorLock, Move, Replica, Shard},
    site::{Remote, SharedHistory, Site, SiteRole, Witness},
    stored::{self, FormatError, Stored},
};
use ledgerline_storage::{
    StoreHeader,
    parts::{Manifest, Operations, SizeSample, encode_manifest},
};
use serde_reflection::{ContainerFormat, Format, Tracer, TracerConfig};

use crate::{
    backup::ownership::{self, Announcements},
    node::{Bookmark, Identity, OvertakenBy},
};

const SAMPLES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/src/formats/samples");

/// `context` is whatever else the format's version covers, such as the file around a value.
fn check<T: Stored>(values: &[T], context: &[(&str, Vec<u8>)]) {
    let mut sample = schema::<T>();
    for value in values {
        let bytes = stored::encode(value);
        assert_eq!(stored::encode(&stored::decode::<T>(&bytes).unwrap()), bytes);
        check_refusals::<T>(&bytes);
        writeln!(sample, "\nvalue {}", hex(&bytes)).unwrap();
    }
    for (name, bytes) in context {
        writeln!(sample, "\n{name} {}", hex(bytes)).unwrap();
    }

    (0..T::VERSION).for_each(check_earlier::<T>);
    let path = sample_path::<T>(T::VERSION);
    let Ok(committed) = fs::read_to_string(&path) else {
        fs::write(&path, sample).unwrap();
        panic!("wrote the sample of a new version: read {}, and commit it", path.display());
    };
    let change = committed.lines().zip(sample.lines()).find(|(old, new)| old != new);
    assert!(committed == sample, "the {} format changed: raise its VERSION. {change:#?}", T::NAME);
}

fn sample_path<T: Stored>(version: u8) -> PathBuf {
    Path::new(SAMPLES).join(format!("{}.v{version}.txt", T::NAME))
}

/// What an earlier release wrote is still read, and is stable once this build has written it back.
/// No field is dropped on the way, since each byte has a change that is refused or that shows then.
fn check_earlier<T: Stored>(version: u8) {
    let path = sample_path::<T>(version);
    let sample = fs::read_to_string(&path).unwrap_or_default();
    for value in sample.lines().filter_map(|line| line.strip_prefix("value ")) {
        let bytes = unhex(value);
        let rewrite = |bytes: &[u8]| stored::decode::<T>(bytes).map(|value| stored::encode(&value));
        let again = rewrite(&bytes).unwrap_or_else(|it| panic!("{}: {it}", path.display()));
        assert_eq!(rewrite(&again).as_ref(), Ok(&again));
        for at in 1..bytes.len() {
            let is_ignored = [1, -1].into_iter().all(|step| {
                let mut changed = bytes.clone();
                changed[at] = changed[at].wrapping_add_signed(step);
                rewrite(&changed).as_ref() == Ok(&again)
            });
            assert!(!is_ignored, "byte {at} of a value in {} is ignored", path.display());
        }
    }
}

fn check_refusals<T: Stored>(bytes: &[u8]) {
    let refusal = |bytes: &[u8]| stored::decode::<T>(bytes).err();
    let (name, known) = (T::NAME, T::VERSION);
    let newer = [&[known + 1], &bytes[1..]].concat();
    assert_eq!(refusal(&newer), Some(FormatError::Version { name, found: known + 1, known }));
    assert_eq!(refusal(&[bytes, &[0]].concat()), Some(FormatError::malformed::<T>()));
    assert_eq!(refusal(&bytes[..bytes.len() - 1]), Some(FormatError::malformed::<T>()));
}

/// Shows what sample bytes cannot: a wider integer, a variant that no sample has, a field in a list
/// that is empty in all of them.
fn schema<T: Stored>() -> String {
    let mut tracer = Tracer::new(TracerConfig::default());
    tracer.trace_simple_type::<T::Layout>().unwrap();
    let mut schema = String::new();
    for (name, container) in tracer.registry().unwrap() {
        assert!(name.ends_with("Layout"), "{name} is stored, but is not a layout");
        let ContainerFormat::Struct(fields) = container else {
            writeln!(schema, "{name} {container:?}").unwrap();
            continue;
        };
        writeln!(schema, "{name}").unwrap();
        for field in fields {
            writeln!(schema, "    {}: {}", field.name, type_name(&field.value)).unwrap();
        }
    }
    schema
}

fn type_name(format: &Format) -> String {
    match format {
        Format::TypeName(name) => name.clone(),
        Format::Option(inner) => format!("Option<{}>", type_name(inner)),
        Format::Seq(inner) => format!("Vec<{}>", type_name(inner)),
        Format::Tuple(parts) => {
            format!("({})", Vec::from_iter(parts.iter().map(type_name)).join(", "))
        }
        Format::TupleArray { content, size } => format!("[{}; {size}]", type_name(content)),
        primitive => format!("{primitive:?}"),
    }
}

fn hex(bytes: &[u8]) -> String {
    bytes.iter().map(|byte| format!("{byte:02x}")).collect()
}

fn unhex(text: &str) -> Vec<u8> {
    let byte = |at| u8::from_str_radix(&text[at..at + 2], 16).unwrap();
    (0..text.len()).step_by(2).map(byte).collect()
}

// Every field of a sample differs from its neighbours, so that swapping two changes the bytes.

fn process(n: u64) -> Process {
    let (address, machine) = (Address::new(format!("h{n}:45")), Machine::new(format!("m{n}")));
    Process { address, machine, boot: BootId(1000 + n) }
}

fn replica(n: u64) -> Replica {
    let Process { address, machine, .. } = process(n);
    Replica {
        node: NodeId(2000 + n),
        address,
        machine,
        zone: (n % 2 == 1).then(|| Zone::new(format!("z{n}"))),
    }
}

fn batch_id(n: u64) -> BatchId {
    BatchId { number: BatchNumber(n), version: Version(n * 1_000_000) }
}

fn generation_id(ordinal: u64) -> GenerationId {
    GenerationId { ordinal, attempt: u64::MAX - ordinal }
}

fn log_set(ordinal: u64) -> LogSet {
    LogSet {
        generation: generation_id(ordinal),
        predecessor: (ordinal > 1).then(|| generation_id(ordinal - 1)),
        first: BatchNumber(ordinal * 100),
        opening: batch_id(ordinal * 100 + 5),
        teams: vec![[1, 2, 3].map(process).into(), [4, 5, 6].map(process).into()],
        has_order_team: false,
    }
}

fn founding(id: u64) -> Founding {
    let branch = |parent, kind, point| {
        let overruled = vec![FoundingId(parent + 20)];
        Branch { parent: FoundingId(parent), revision: parent + 10, kind, point, overruled }
    };
    Founding {
        id: FoundingId(id),
        branches: vec![
            branch(40, BranchKind::Beside, BranchPoint::Unrecorded),
            branch(41, BranchKind::Replacing, BranchPoint::At(batch_id(3))),
            branch(42, BranchKind::ReadOut, BranchPoint::Undecided),
        ],
        forced_generation: Some(16),
        extra_leap: 17,
        former_addresses: vec![process(12).address],
    }
}

fn cluster_state(revision: u64) -> Arc<ClusterState> {
    Arc::new(ClusterState {
        founding: founding(13),
        revision,
        cluster_version: 9,
        coordinators: Coordinators {
            epoch: 4,
            members: vec![process(7), process(8)],
            disks: vec![NodeId(2007), NodeId(2008)],
        },
        configuration: Configuration {
            proxies: Some(1),
            resolvers: Some(2),
            log_teams: None,
            excluded: vec![Machine::new("gone")],
            locks: RangeLocks(vec![RangeLock {
                id: 3,
                range: KeyRange::new("a", "b"),
                lifted_at: Some(Version(4)),
            }]),
            site: Some(Arc::new(Site {
                history: SharedHistory { id: 21, after: Version(22), through: Some(Version(23)) },
                attachment: 24,
                epoch: 25,
                role: SiteRole::HandedOver,
                began: Version(26),
                first_ordinal: 27,
                founding: FoundingId(28),
                peer: Some(Remote { id: ClusterId(29), seeds: vec![Address::new("west:1")] }),
                exact_from: Some(Version(30)),
                dropped: vec![(Version(31), Version(32))],
                witness: Some(Witness {
                    cluster: Remote { id: ClusterId(33), seeds: vec![Address::new("north:1")] },
                    lag_versions_max: 34,
                }),
            })),
        },
        founders: vec![replica(1)],
        retired: vec![log_set(1)],
        generation: Some(Generation {
            sequencer: process(9),
            proxies: vec![process(10)],
            resolvers: vec![ResolverPartition { begin: "k".into(), process: process(11) }],
            logs: LogSet { has_order_team: true, ..log_set(2) },
            dismissed: vec![process(12)],
        }),
        runs: vec![Run { first_generation: generation_id(2), after: batch_id(35) }],
        shared_zones: [(Machine::new("m7"), Zone::new("z7"))].into(),
        recovered_at_micros: 36,
    })
}

fn stripe() -> Stripe {
    Stripe { generation: generation_id(2), first: BatchNumber(7), stride: 3.try_into().unwrap() }
}

#[test]
fn identity() {
    let identity = |cluster_state: Option<Arc<ClusterState>>| Identity {
        cluster: ClusterId(11),
        founding: cluster_state.as_ref().map(|cluster_state| cluster_state.founding.id),
        node: NodeId(12),
        stopped_by: cluster_state.iter().map(|_| founding(14)).collect(),
        contacts: cluster_state.iter().map(|_| process(13).address).collect(),
        has_adopted_stores: cluster_state.is_some(),
        cluster_state,
    };
    let file = twin_file::encode(5, &identity(None));
    check(&[identity(Some(cluster_state(30)))], &[("twin-file", file)]);
}

#[test]
fn an_identity_of_version_6_keeps_its_parent_and_the_rest_of_its_cluster_state() {
    let sample = fs::read_to_string(sample_path::<Identity>(6)).unwrap();
    let value = sample.lines().rev().find_map(|line| line.strip_prefix("value ")).unwrap();
    let identity = stored::decode::<Identity>(&unhex(value)).unwrap();
    let (parent, kind, point) = (FoundingId(14), BranchKind::Replacing, BranchPoint::Unrecorded);
    let branches = vec![Branch { parent, revision: 15, kind, point, overruled: Vec::new() }];
    let founding =
        Founding { branches, forced_generation: Some(16), ..Founding::bare(FoundingId(13)) };
    let mut expected = ClusterState { founding, ..ClusterState::clone(&cluster_state(30)) };
    expected.configuration.locks.0.clear();
    expected.configuration.site = None;
    expected.generation.as_mut().unwrap().dismissed.clear();
    expected.generation.as_mut().unwrap().logs.has_order_team = false;
    (expected.runs, expected.shared_zones, expected.recovered_at_micros) = Default::default();
    assert_eq!(identity.cluster_state.as_deref(), Some(&expected));
}

#[test]
fn bookmark() {
    let (founding, run) = (FoundingId(13), Some(generation_id(2)));
    check(&[Bookmark { founding, run, batch: batch_id(9) }], &[]);
}

#[test]
fn overtaken() {
    check(&[OvertakenBy(cluster_state(32))], &[]);
}

#[test]
fn store_header() {
    let header = |founding| StoreHeader { cluster: ClusterId(11), node: NodeId(12), founding };
    check(&[header(None), header(Some(FoundingId(13)))], &[]);
}

#[test]
fn register() {
    let ballot = |round| Ballot { round, boot: BootId(round + 100) };
    let accepted = Proposal { ballot: ballot(5), cluster_state: cluster_state(31) };
    let appointment = cluster_state(30);
    let seats = 1..=appointment.coordinators.members.len() as u64;
    let tenures = seats.map(|number| Tenure { number, boot: BootId(number + 200) }).collect();
    let register = Register { appointment, promised: ballot(6), accepted, is_blank: true, tenures };
    assert_eq!(stored::decode(&stored::encode(&register)).as_ref(), Ok(&register));
    check(&[register], &[]);
}

#[test]
fn log_frame() {
    let kinds = (0..=u8::MAX).filter_map(MutationKind::from_byte);
    let mutations = Mutations::from_iter(kinds.map(|kind| Mutation::new(kind, b"key", b"operand")));
    let frame = |batch| Frame { stripe: stripe(), watermark: batch_id(9), batch };
    let with_batch = |chunked_commit| {
        let commits = vec![(CommitId { client: 21, attempt: 22 }, 23)];
        let mutations = mutations.clone();
        frame(Some(Rc::new(Batch { batch_id: batch_id(10), commits, mutations, chunked_commit })))
    };
    let frames = [
        frame(None),
        with_batch(None),
        with_batch(Some(ChunkedCommit::Chunk { first: batch_id(4), mutations: mutations.clone() })),
        with_batch(Some(ChunkedCommit::Delivery { first: batch_id(4) })),
    ];
    let name = SegmentName { sequence: 3, salt: 4, writer: None }.file_name().into_bytes();
    check(&frames, &[("file-name", name), ("header", segment::header(b"body", 4).to_vec())]);
}

#[test]
fn log_spooled() {
    let mutations = Mutations::from_iter([Mutation::new(MutationKind::Set, b"key", b"value")]);
    let id = PayloadId { proxy: 5, sequence: 6 };
    let payload = |chunked_commit| {
        let commit = Some(CommitId { client: 21, attempt: 22 });
        let transactions = vec![(commit, mutations.clone()), (None, Mutations::default())];
        Item::Payload(id, Payload { transactions, chunked_commit })
    };
    let chunk = |first| Some(StagedChunk::Chunk { first, mutations: mutations.clone() });
    let decision = Decision { batch_id: batch_id(10), payloads: vec![(id, 2)], aborted: vec![1] };
    let items = [
        payload(None),
        payload(chunk(None)),
        payload(chunk(Some(batch_id(4)))),
        payload(Some(StagedChunk::Delivery { first: batch_id(4) })),
        Item::Decision(decision.clone(), vec![(4096, 300)]),
        Item::Cut(vec![decision]),
    ];
    check(&items.map(|item| Spooled { stripe: stripe(), watermark: batch_id(9), item }), &[]);
}

#[test]
fn log_index() {
    let batches = vec![(batch_id(10), Extent { offset: 4096, len: 300, referred: 700 })];
    let listings =
        vec![Listing { stripe: stripe(), watermark: batch_id(9), batches, has_spool: true }];
    check(&[Index { segment: SegmentName { sequence: 3, salt: 4, writer: None }, listings }], &[]);
}

#[test]
fn manifest() {
    let mut manifest = Manifest { position: batch_id(9), ..Manifest::default() };
    manifest.held.insert(KeyRange::new("a", "b"), Version(5));
    manifest.held.insert(KeyRange::new("b", "d"), Version(6));
    let operations = Operations { id: 7, count: 8 };
    manifest.deferred = Arc::new([(b"c".to_vec(), operations)].into());
    let mut context = vec![
        ("metadata", encode_manifest(&manifest)),
        ("operation-key", operations.row_key(3)),
        ("operation-value", Operations::encode_row(MutationKind::Add, &[1, 0])),
    ];
    SizeSample::new().on_put(b"key", Some(1000), &mut |key, value| {
        context.extend([("size-key", key.to_vec()), ("size-value", value.unwrap().to_vec())]);
    });
    check(&[manifest], &context);
}

#[test]
fn shard() {
    let (range, owners) = (KeyRange::new("a", "b"), vec![replica(1), replica(2)]);
    let still = Shard { range, owners, moving: None };
    let moving = Shard { moving: Some(Move { id: 7, team: vec![replica(3)] }), ..still.clone() };
    check(&[still, moving], &[]);
}

#[test]
fn shard_map() {
    let context = [
        ("shard-key", shard_map::shard_key(b"begin").to_vec()),
        ("assignment-key", shard_map::assignment_key(NodeId(1), b"begin").to_vec()),
        ("stamp-key", shard_map::stamp_key(NodeId(1)).to_vec()),
        ("trim-key", shard_map::TRIM_KEY.to_vec()),
        ("distributor-lock-key", shard_map::DISTRIBUTOR_LOCK_KEY.to_vec()),
        ("number", shard_map::encode_number(258).to_vec()),
    ];
    check(&[DistributorLock { holder: 1, revision: 2 }], &context);
}

#[test]
fn backup_announcements() {
    let announced = Announcements {
        last_epoch: 1,
        unannounced_through: 2,
        forced_generation: Some(3),
        epochs: vec![(4, Version(5))],
    };
    check(&[announced], &[("key", ownership::KEY.to_vec())]);
}

#[test]
fn leaps() {
    let leaps = Leaps { noted: Version(3), skipped: vec![(Version(1), Version(2))] };
    check(&[leaps], &[("key", Leaps::KEY.to_vec())]);
}

#[test]
fn trim_samples() {
    let id = |n| BatchId { number: BatchNumber(n), version: Version(n + 1) };
    let samples = Samples { watermark: id(3), batches: vec![(id(1), Version(5))] };
    check(&[samples], &[("key", Samples::KEY.to_vec())]);
}

#[test]
fn vacated() {
    let row = Vacated { shard_checksum: 7, machines: [Machine::new("m")].into() };
    check(&[row], &[("key", Vacated::key(b"begin").to_vec())]);
}

#[test]
fn known_node() {
    let node = ledgerline_controller::KnownNode {
        id: Some(NodeId(7)),
        machine: Machine::new("m"),
        zone: Some(Zone::new("z")),
    };
    let key = ledgerline_controller::known_nodes::key(&Address::new("m:4500"));
    check(&[node], &[("key", key.to_vec())]);
}

#[test]
fn hold() {
    let hold = Hold { version: Version(7), broken: Some("why".into()) };
    check(&[hold], &[("key", holds::key(holds::BACKUP).to_vec())]);
}

#[test]
fn tenant() {
    use ledgerline_protocol::tenants::{self, Tenant};
    let (read, write) = (vec!["r".into()], vec!["w".into()]);
    let tenant = Tenant { read, write, share: 2, rate: Some(3), size: Some(4) };
    let (table, revoked) = ([("billing".into(), tenant.clone())].into(), ["old".into()].into());
    let starts = [("billing".into(), [("w".into(), Version(5))].into())].into();
    check(
        &[ledgerline_backup::tenants::TenantTable {
            tenants: table,
            revoked,
            is_suspended: true,
            starts,
        }],
        &[],
    );
    check(&[tenant], &[("key", tenants::key("billing").to_vec())]);
}

#[test]
fn snapshot() {
    use ledgerline_protocol::snapshots::{Snapshot, SnapshotId};
    let snapshot = Snapshot {
        id: SnapshotId { version: Version(0), nonce: 1 },
        name: Some("audit".into()),
        range: KeyRange::new("a", "b"),
        keep: std::time::Duration::from_secs(2),
        renewed: Version(3),
        ended: Some("why".into()),
    };
    let id = SnapshotId { version: Version(4), ..snapshot.id };
    let row = Snapshot { id, ..snapshot.clone() };
    let context =
        [("key", row.key().to_vec()), ("value", row.value()), ("folder", id.to_string().into())];
    check(&[snapshot], &context);
}

#[test]
fn backup_objects() {
    let file = |n| Object {
        name: format!("f{n}"),
        version: Version(n),
        bytes: 9,
        checksum: 8,
        content_bytes: 11,
    };
    let logged_through = Some(Version(5));
    let mut manifest = backup::manifest::Manifest { logged_through, ..Default::default() };
    manifest.add_range("".into(), KeyRange::USER.end, file(10));
    manifest.add_log(
        Version(5),
        Version(20),
        vec![LogFile { after: Version(5), range: KeyRange::new("a", "b"), file: file(20) }],
    );
    manifest.add_gap();
    manifest.logged_through = Some(Version(25));
    manifest.add_range("".into(), "m".into(), file(30));
    for (version, unix_micros) in [(Version(31), 99), (Version(32), 101)] {
        manifest.add_clock(ClockReading::new(version, unix_micros));
    }
    let page = PageLink { file: file(4), spare: Some(file(5)), height: 2, has_readings: true };
    (manifest.pages, manifest.expired_below) = (vec![page.clone()], Version(3));
    check(&[Label { id: BackupId(6), key_check: Some("tag".into()) }], &[]);
    check(&[Page(manifest.entries.clone()), Page(vec![Entry::Page(page)])], &[]);
    let (range, from, until) = (KeyRange::new("c", "d"), Version(12), Some(Version(13)));
    manifest.locked.push(backup::manifest::LockedStretch { range, from, until });
    manifest.tenants = Some("t".into());
    let (from, ranges) = (Version(15), vec![(KeyRange::new("e", "g"), Version(14))]);
    manifest.half_written.push(backup::manifest::HalfWritten { from, ranges });
    check(&[manifest], &[]);
}

#[test]
fn backup_keys() {
    let schedule = Schedule {
        snapshot_interval: std::time::Duration::from_secs(2),
        snapshot_bytes_per_second: 3.try_into().ok(),
        workers: 4.try_into().ok(),
    };
    let place = backup::Place { url: "s3://b".into(), key_file: Some("/k".into()) };
    check(&[Job { id: BackupId(6), is_running: true, place: place.clone(), schedule }], &[]);
    let (windows, trouble) = (vec![Version(2)..=Version(3)], Some("why".into()));
    check(
        &[Progress {
            epoch: 1,
            windows,
            is_mending: true,
            snapshot_bytes: Some(4),
            workers: 5,
            trouble,
        }],
        &[],
    );
    let (range, sizes) =
        (KeyRange::new("a", "b"), Sizes { transaction_bytes: 5, log_stage_bytes: 6 });
    let goal = Goal {
        backup: BackupId(2),
        range: range.clone(),
        into_prefix: Some("c".into()),
        version: Version(3),
        snapshot: 4,
        sizes,
    };
    let restore = Restore {
        may_overwrite: true,
        workers: 7.try_into().ok(),
        phase: Phase::Writing,
        phase_began: Version(8),
        bytes: 9,
        trouble: Some(Trouble { why: "slow".into(), needs_command: true }),
        failure: Some(Failure::Other("why".into())),
        ..Restore::new(1, place, goal)
    };
    check(&[restore], &[]);
    check(
        &[Part { range, is_writing: true, stage: 2, done_bytes: 3, bytes: 4, plan_checksum: 5 }],
        &[],
    );
    let checkpoint = b"\x01\x01\x02\x01a\x01b\x03\x04\x05\x06\x07\x08";
    check(&[stored::decode::<CheckpointLayout>(checkpoint).unwrap()], &[]);
}
