//! What each client request needs of a [tenant's rights](crate::tenants), and what its reply may show.

use std::{sync::Arc, time::Duration};

use super::{
    Request,
    changes::{Changes, FollowChanges, HoldChanges, TooFarBehind},
    control::{FollowView, GetFounding, GetMetrics, GetStatus, ReportTransactions},
    log::ConfirmUnsealed,
    proxy::{Abort, Commit, CommitOutcome, GetReadVersion, ResolveCommits},
    resolver::AwaitTurn,
    snapshots::{LocateSnapshot, ManageSnapshots, ReadSnapshot},
    standby::{FollowProgress, Progress},
    storage::{Get, Measure, ReadError, Scan, Watch},
};
use crate::{
    ConflictRange, KeyRange, Mutation, MutationKind, SYSTEM_BEGIN, Version, Versionstamp, View,
    early_reads::Probes,
    key_after,
    status::{NodeReport, NodeStatus, Status, health::is_healthy},
    tenants::{self, KeySet, Rights},
};

/// A request that clients may send. The table of requests does not compile without this, so none can go unchecked.
pub trait Scoped: Request {
    /// The request as a tenant may make it, or why it may not.
    fn confine(self, rights: &Rights) -> Result<Self, String>;

    /// The answer to a confined request that reaches back to before the tenant's rights start, if it is one after
    /// which the client begins anew. No role then sees the request.
    fn predates(&self, _: &Rights) -> Option<Self::Reply> {
        None
    }

    /// What a tenant gets in place of `reply`. `None` if the reply can name only keys that the request was
    /// confined to.
    fn redact(reply: &Self::Reply, rights: &Rights) -> Option<Self::Reply>;

    /// What to log if an operator sends it.
    fn command(&self) -> Option<String> {
        None
    }

    fn outcome(_: &Self::Reply) -> Option<&CommitOutcome> {
        None
    }
}

fn keys_of(range: &KeyRange) -> ConflictRange<'_> {
    span(&range.begin, &range.end)
}

/// An empty or reversed range needs rights too, so that no role's handling of one can matter.
fn span<'a>(begin: &'a [u8], end: &'a [u8]) -> ConflictRange<'a> {
    ConflictRange::between(begin.min(end), begin.max(end)).unwrap_or(ConflictRange::Key(begin))
}

/// For requests that pass or fail unchanged, and whose replies name no other keys.
macro_rules! checked {
    ($($request:ty: |$it:pat_param, $rights:pat_param| $check:expr $(, predates: $old:expr)?;)*) => {$(
        impl Scoped for $request {
            fn confine(self, rights: &Rights) -> Result<Self, String> {
                let ($it, $rights) = (&self, rights);
                let verdict: Result<(), String> = $check;
                verdict.map(|()| self)
            }

            $(fn predates(&self, rights: &Rights) -> Option<Self::Reply> {
                let ($it, $rights) = (self, rights);
                $old.then_some(Err(ReadError::TooOld))
            })?

            fn redact(_: &Self::Reply, _: &Rights) -> Option<Self::Reply> {
                None
            }
        }
    )*};
}

checked! {
    GetFounding: |_, _| Ok(());
    // It is counted under the name of the connection.
    ReportTransactions: |_, _| Ok(());
    ConfirmUnsealed: |_, _| Ok(());
    // To fence another's attempt takes its id: 128 random bits, which no reply shows.
    ResolveCommits: |_, _| Ok(());
    GetMetrics: |_, rights| Err(format!("the tenant `{}` may not read metrics", rights.name));
    Get: |get, rights| rights.check_read(ConflictRange::Key(&get.key)),
        predates: rights.start_after(get.version, [ConflictRange::Key(&get.key)]);
    Measure: |ask, rights| ask.ranges.iter().try_for_each(|it| rights.check_read(keys_of(it)));
    // A turn holds up the range's writers.
    AwaitTurn: |ask, rights| ask.ranges.iter().try_for_each(|it| rights.check_write(keys_of(it)));
}

impl Scoped for Scan {
    fn confine(self, rights: &Rights) -> Result<Self, String> {
        if tenants::is_filtered(&self.range) {
            return Ok(Self { prefetch: None, ..self });
        }
        rights.check_read(keys_of(&self.range))?;
        let prefetch = self.prefetch.filter(|prefetch| {
            let targets = prefetch.range();
            rights.readable.covers(keys_of(&targets))
                && !rights.start_after(self.version, [keys_of(&targets)])
        });
        Ok(Self { bytes_max: self.bytes_max.min(rights.scan_bytes_max), prefetch, ..self })
    }

    fn predates(&self, rights: &Rights) -> Option<Self::Reply> {
        let is_older = !tenants::is_filtered(&self.range)
            && rights.start_after(self.version, [keys_of(&self.range)]);
        is_older.then_some(Err(ReadError::TooOld))
    }

    fn redact(_: &Self::Reply, _: &Rights) -> Option<Self::Reply> {
        None
    }
}

impl Scoped for ReadSnapshot {
    fn confine(self, rights: &Rights) -> Result<Self, String> {
        let (scan, name) = (self.scan.confine(rights)?, &rights.name);
        match scan.predates(rights) {
            Some(_) => {
                Err(format!("the snapshot is older than the right of `{name}` to those keys"))
            }
            None => Ok(Self { scan, ..self }),
        }
    }

    fn redact(_: &Self::Reply, _: &Rights) -> Option<Self::Reply> {
        None
    }
}

impl Scoped for Watch {
    /// A replica that is behind would compare the value with one from before the right.
    fn confine(self, rights: &Rights) -> Result<Self, String> {
        rights.check_read(ConflictRange::Key(&self.key))?;
        Ok(Self { version: self.version.max(rights.last_start), ..self })
    }

    fn redact(_: &Self::Reply, _: &Rights) -> Option<Self::Reply> {
        None
    }
}

impl Scoped for GetReadVersion {
    /// A proof tells whether a range was written. Many transactions share the request, so it loses its probes, and
    /// is not refused.
    fn confine(self, rights: &Rights) -> Result<Self, String> {
        let Probes { base, ranges } = &self.probes;
        let is_inside = ranges.iter().all(|range| rights.readable.covers(range))
            && !rights.start_after(*base, ranges.iter());
        Ok(if is_inside { self } else { Self { probes: Probes::default(), ..self } })
    }

    fn redact(_: &Self::Reply, _: &Rights) -> Option<Self::Reply> {
        None
    }
}

impl Scoped for Commit {
    /// A read conflict range tells whether its keys were written, and a write conflict range aborts their readers.
    fn confine(self, rights: &Rights) -> Result<Self, String> {
        self.mutations.iter().try_for_each(|mutation| check_mutation(mutation, rights))?;
        self.reads.iter().try_for_each(|range| rights.check_read(range))?;
        self.writes.iter().try_for_each(|range| rights.check_write(range))?;
        self.added().try_for_each(|key| rights.check_write(key))?;
        Ok(self)
    }

    fn predates(&self, rights: &Rights) -> Option<CommitOutcome> {
        let is_old = rights.start_after(self.read_version, self.reads.iter().chain(self.added()));
        is_old.then_some(CommitOutcome::NotCommitted(Abort::TooOld))
    }

    /// A conflict may name a range that another client has reserved.
    fn redact(outcome: &CommitOutcome, rights: &Rights) -> Option<CommitOutcome> {
        let CommitOutcome::NotCommitted(Abort::Conflict(range)) = outcome else { return None };
        // If none of it is readable, it is the attempt's own fence.
        Some(CommitOutcome::NotCommitted(Abort::Conflict(rights.readable.narrow(range)?)))
    }

    fn command(&self) -> Option<String> {
        let first = self.mutations.iter().find(|mutation| mutation.key >= SYSTEM_BEGIN)?;
        Some(format!("write \"{}\"", first.key.escape_ascii()))
    }

    fn outcome(outcome: &CommitOutcome) -> Option<&CommitOutcome> {
        Some(outcome)
    }
}

fn check_mutation(
    Mutation { kind, key, operand }: Mutation,
    rights: &Rights,
) -> Result<(), String> {
    match kind {
        MutationKind::ClearRange => rights.check_write(span(key, operand)),
        // The stamp may overlap the prefix, so every key that it could give must be writable.
        MutationKind::SetVersionstampedKey => {
            let stamped = |version, index| {
                Mutation::stamped(key, Versionstamp { version: Version(version), index })
                    .ok_or("a versionstamp's offset is out of bounds")
            };
            rights.check_write(span(&stamped(0, 0)?, &key_after(&stamped(u64::MAX, u16::MAX)?)))
        }
        _ => rights.check_write(ConflictRange::Key(key)),
    }
}

impl Scoped for FollowChanges {
    /// A client follows the empty key to learn a version's position. Any tenant may, and sees no commits there.
    fn confine(self, rights: &Rights) -> Result<Self, String> {
        match keys_of(&self.range) {
            ConflictRange::Key([]) => Ok(self),
            keys => rights.check_read(keys).map(|()| self.clone()),
        }
    }

    fn predates(&self, rights: &Rights) -> Option<Self::Reply> {
        let keys = Some(keys_of(&self.range)).filter(|keys| *keys != ConflictRange::Key(&[]));
        rights.start_after(self.after, keys).then_some(Err(TooFarBehind))
    }

    fn redact(reply: &Self::Reply, rights: &Rights) -> Option<Self::Reply> {
        let changes = reply.as_ref().ok()?;
        let first = changes.commits.iter().find_map(|commit| commit.mutations.iter().next())?;
        let is_hidden = !rights.readable.covers(ConflictRange::Key(first.key));
        is_hidden.then(|| Ok(Changes { commits: Vec::new(), ..*changes }))
    }
}

impl Scoped for HoldChanges {
    /// Each tenant has names of its own. An empty name stays invalid.
    fn confine(self, rights: &Rights) -> Result<Self, String> {
        Ok(match self.name.is_empty() {
            true => self,
            false => Self { name: format!("{}/{}", rights.name, self.name), ..self },
        })
    }

    fn redact(_: &Self::Reply, _: &Rights) -> Option<Self::Reply> {
        None
    }
}

impl Scoped for FollowProgress {
    fn confine(self, _: &Rights) -> Result<Self, String> {
        Ok(self)
    }

    fn redact(progress: &Progress, _: &Rights) -> Option<Progress> {
        Some(Progress { received_bytes: 0, ..progress.clone() })
    }
}

impl Scoped for FollowView {
    fn confine(self, _: &Rights) -> Result<Self, String> {
        Ok(self)
    }

    /// Resolvers' bounds are sampled from everybody's keys. Rounded, they still route the tenant's own rightly.
    fn redact(view: &View, rights: &Rights) -> Option<View> {
        let mut view = view.clone();
        let cluster_state = Arc::make_mut(&mut view.cluster_state);
        cluster_state.configuration.locks.0.clear();
        for partition in cluster_state.generation.iter_mut().flat_map(|it| &mut it.resolvers) {
            partition.begin = rights.readable.round_down(&partition.begin);
        }
        Some(view)
    }
}

impl Scoped for GetStatus {
    fn confine(self, _: &Rights) -> Result<Self, String> {
        Ok(self)
    }

    /// Lists what is shown, so that a new field is hidden. Reports and free text may name keys.
    fn redact(status: &Status, _: &Rights) -> Option<Status> {
        let &Status {
            available, failures_survivable, generation, version, cluster_version, ..
        } = status;
        let nodes = status.nodes.iter().map(|node| NodeStatus {
            info: node.info.clone(),
            down_for: node.down_for,
            problem: node.problem,
            roles: node.roles.clone(),
            report: NodeReport::default(),
        });
        Some(Status {
            available,
            failures_survivable,
            generation,
            version,
            cluster_version,
            nodes: nodes.collect(),
            limited_by: status.limited_by.as_ref().map(|_| "load: ask an operator".into()),
            unheard: status.unheard.clone(),
            refuses_writes: status.refuses_writes,
            redacted_health: Some(is_healthy(status)),
            ..Status::default()
        })
    }
}

impl Scoped for ManageSnapshots {
    /// A snapshot of everything gives no more rights than its reader has. To renew or delete an unnamed one takes
    /// its nonce, which the node shows only to a tenant that has named it.
    fn confine(self, rights: &Rights) -> Result<Self, String> {
        /// So that its snapshots end soon after the tenant is revoked.
        const LEASE_MAX: Duration = Duration::from_mins(5);
        match &self {
            Self::Create { name: None, keep, .. } if *keep > LEASE_MAX => {
                return Err(format!("a tenant's snapshot has a lease of at most {LEASE_MAX:?}"));
            }
            Self::Create { range, .. } if !range.covers(&KeyRange::USER) => {
                rights.check_read(keys_of(range))?
            }
            Self::Create { .. } | Self::List | Self::Renew(_) | Self::Delete(_) | Self::Find(_) => {
            }
        }
        Ok(self)
    }

    fn redact(reply: &Self::Reply, rights: &Rights) -> Option<Self::Reply> {
        let shown = reply.as_ref().ok()?.iter().cloned().filter_map(|mut listed| {
            let range = &mut listed.snapshot.range;
            if ![KeyRange::USER, KeyRange::ALL].contains(range) {
                *range = rights.readable.narrow(range)?;
            }
            Some(listed)
        });
        Some(Ok(shown.collect()))
    }
}

impl Scoped for LocateSnapshot {
    fn confine(self, _: &Rights) -> Result<Self, String> {
        Ok(self)
    }

    fn redact(held: &Vec<KeyRange>, rights: &Rights) -> Option<Vec<KeyRange>> {
        Some(Self::shown(held, &rights.readable))
    }
}

impl LocateSnapshot {
    /// Every node claims all that the tenant may not read, so a read there is refused, and not taken for a loss.
    pub fn shown(held: &[KeyRange], readable: &KeySet) -> Vec<KeyRange> {
        let shown = |(piece, is_readable): (KeyRange, bool)| match is_readable {
            true => held.iter().filter_map(|range| range.intersection(&piece)).collect(),
            false => vec![piece],
        };
        readable.tiling().into_iter().flat_map(shown).collect()
    }
}

#[test]
fn a_tenant_is_not_told_how_much_the_standby_has_received() {
    let generation = crate::GenerationId { ordinal: 0, attempt: 0 };
    let (attachment, epoch, version, lag, trouble, source) = Default::default();
    let progress = Progress {
        generation,
        attachment,
        epoch,
        version,
        lag,
        trouble,
        source,
        received_bytes: 7,
    };
    let shown = FollowProgress::redact(&progress, &Rights::new("own", &Default::default()));
    assert_eq!(shown.map(|it| it.received_bytes), Some(0));
}

/// With no mutation of the key, it would still falsify the key's sum.
#[test]
fn a_tenant_may_list_a_bounded_add_only_where_it_may_write() {
    use crate::{
        CommitId,
        bounded::{BoundedAdd, Margin},
        tenants::Tenant,
    };
    let tenant = Tenant { read: vec!["r".into()], write: vec!["w".into()], ..Tenant::default() };
    let is_allowed = |key: &'static str| {
        let commit = Commit {
            origin: None,
            ordinal: 0,
            run: None,
            priority: Default::default(),
            holds_turn: false,
            tag: None,
            id: CommitId { client: 1, attempt: 1 },
            read_version: Version(0),
            reads: Default::default(),
            writes: Default::default(),
            mutations: Default::default(),
            bounded_adds: vec![BoundedAdd { key: key.into(), amount: 1, margin: Margin::ANY }],
        };
        commit.confine(&Rights::new("own", &tenant)).is_ok()
    };
    assert_eq!(["r", "w", "x"].map(is_allowed), [false, true, false]);
}
