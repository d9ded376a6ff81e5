//! The segments with commits that a forced recovery has dropped.
//!
//! A node can join such a recovery before the branch point is decided, and then not be used by it. Its log
//! may have the last copy of commits that were acknowledged. So a segment with any write beyond the point is
//! neither reused nor removed until an operator discards it. Nothing is stored about this: a segment's
//! name tells its founding, and each start works out the rest again.
//!
//! A log that has stayed with the superseded history shows its commits in the same way, so that they can be
//! read even if that history has too few stores to start, or is read out without some shard.

use std::{cell::RefCell, collections::BTreeMap, io, rc::Rc};

use futures::lock::Mutex;
use ledgerline_protocol::{
    Founding, Version,
    lineage::{BranchKind, BranchPoint},
    messages::log::{Batch, ChunkedCommit},
    status::DroppedCommits,
};
use ledgerline_runtime::probe;

use super::{
    Log, UPKEEP_INTERVAL,
    archive::SPAN_BYTES_MAX,
    segment::{Location, Segment},
    segment_name::SegmentName,
    store::Store,
};

#[derive(Default)]
pub struct SetAside {
    /// `None` until the first review.
    findings: RefCell<Option<BTreeMap<SegmentName, Finding>>>,
    /// A scan has a whole segment in memory.
    scanning: Mutex<()>,
}

enum Finding {
    /// The branch point is not decided.
    Early,
    Reading,
    Dropped {
        point: Version,
        spans: Vec<Location>,
    },
    /// The segment has no dropped commit, or an operator has discarded it.
    Free,
}

impl SetAside {
    fn is_settled(&self) -> bool {
        let is_open = |it: &Finding| matches!(it, Finding::Early | Finding::Reading);
        self.findings.borrow().as_ref().is_some_and(|all| !all.values().any(is_open))
    }

    fn span(&self, mut page: usize) -> Option<(Location, Version)> {
        for finding in self.findings.borrow().as_ref()?.values() {
            let Finding::Dropped { point, spans } = finding else { continue };
            match spans.get(page) {
                Some(span) => return Some((span.clone(), *point)),
                None => page -= spans.len(),
            }
        }
        None
    }

    pub fn discard(&self) {
        for (file, finding) in self.findings.borrow_mut().iter_mut().flatten() {
            if matches!(finding, Finding::Dropped { .. }) {
                tracing::warn!(%file, "an operator has discarded a segment's dropped commits");
                *finding = Finding::Free;
            }
        }
    }
}

impl Log {
    pub fn dropped_commits(&self) -> DroppedCommits {
        if self.set_aside.span(0).is_some() {
            DroppedCommits::SetAside
        } else if self.set_aside.is_settled() || self.forced_foundings().is_empty() {
            DroppedCommits::None
        } else {
            DroppedCommits::Unknown
        }
    }

    /// The dropped batches in span number `page`, or `None` after the last.
    pub(super) async fn read_dropped(&self, page: usize) -> Result<Option<Vec<Batch>>, String> {
        if !self.set_aside.is_settled() {
            return Err(
                "the node has yet to learn the branch point, or to read its log: try again".into(),
            );
        }
        let Some((span, point)) = self.set_aside.span(page) else { return Ok(None) };
        let batches = dropped_in(&span, point).await;
        batches.map(Some).map_err(|error| format!("cannot read {}: {error}", span.segment.name))
    }

    /// Of the foundings that have stopped the node's own or the one that it reads out, and then its own, those
    /// that may have dropped commits. An ordinary recovery leaves out only batches that were never acknowledged.
    fn forced_foundings(&self) -> Vec<Founding> {
        let own = self.host.cluster_state().map(|it| it.founding.clone());
        let branches = own.iter().flat_map(|it| &it.branches);
        let read_out = branches.filter(|it| it.kind == BranchKind::ReadOut).map(|it| it.parent);
        let stopped = read_out.chain(self.host.rpc.founding());
        let stoppers =
            stopped.flat_map(|id| self.host.rpc.cluster_identity().standing_of(id).stopped_by);
        let all = stoppers.chain(own.clone());
        all.filter(|it| it.forced_generation.is_some()).collect()
    }

    /// Must precede each trim of the `store`. Returns the files to remove.
    pub(super) fn review_dropped(self: &Rc<Self>, store: &mut Store) -> Vec<String> {
        let (foundings, known) = (self.forced_foundings(), self.host.cluster_state());
        let mut findings = self.set_aside.findings.borrow_mut();
        let findings = findings.get_or_insert_default();
        store.reserve(|segment, newest| {
            let points = foundings.iter().filter_map(|it| {
                branch_point(it, segment).or_else(|| fork(it, &known.as_ref()?.founding, segment))
            });
            // A founding whose command was interrupted may never decide its point.
            let position = |point: &BranchPoint| match point {
                BranchPoint::At(batch) => batch.version,
                _ => Version(u64::MAX),
            };
            let Some(point) = points.min_by_key(position) else {
                return false;
            };
            let finding = findings.entry(segment.name).or_insert(Finding::Early);
            if let (Finding::Early, BranchPoint::At(point)) = (&finding, point) {
                *finding = Finding::Free;
                if self.may_be_dropped(newest, point.version) {
                    *finding = Finding::Reading;
                    self.tasks.spawn(self.clone().inspect(segment.clone(), point.version));
                }
            }
            !matches!(finding, Finding::Free)
        })
    }

    /// A large commit's chunks may lie before the `point`, although its delivery is beyond it.
    fn may_be_dropped(&self, batch: Version, point: Version) -> bool {
        batch.plus(self.host.settings.chunked_versions_max()) > point
    }

    async fn inspect(self: Rc<Self>, segment: Rc<Segment>, point: Version) {
        let index = loop {
            let turn = self.set_aside.scanning.lock().await;
            if let Ok((index, _)) = segment.scan(&*self.disk).await {
                break index;
            }
            drop(turn);
            self.host.runtime.sleep(UPKEEP_INTERVAL).await;
        };
        let mut frames = Vec::from_iter(index.listings.into_iter().flat_map(|it| it.batches));
        frames.retain(|(batch, ..)| self.may_be_dropped(batch.version, point));
        frames.sort_by_key(|(_, extent)| extent.offset);
        let mut spans: Vec<Location> = Vec::new();
        for (_, extent) in frames {
            let next = Location::new(segment.clone(), extent);
            let joined = spans.last().and_then(|last| last.joined(&next, SPAN_BYTES_MAX));
            spans.pop_if(|_| joined.is_some());
            spans.push(joined.unwrap_or(next));
        }
        let mut finding = Finding::Free;
        for span in &spans {
            if !dropped_in(span, point).await.is_ok_and(|batches| batches.is_empty()) {
                probe("log: set aside commits that a forced recovery dropped");
                tracing::warn!(file = %segment.name, "the log keeps commits that a forced recovery dropped");
                finding = Finding::Dropped { point, spans };
                break;
            }
        }
        let mut findings = self.set_aside.findings.borrow_mut();
        findings.get_or_insert_default().insert(segment.name, finding);
    }
}

/// Where `founding` left the one that wrote `segment`. A segment without a writer is older than all branches
/// that have a recorded point.
fn branch_point(founding: &Founding, segment: &Segment) -> Option<BranchPoint> {
    let mut recorded = founding.branches.iter().filter(|it| it.point != BranchPoint::Unrecorded);
    let branch = recorded.find(|it| segment.name.writer.is_none_or(|by| by.founding == it.parent));
    branch.map(|it| it.point)
}

/// Where `own` parted from `other`, if `segment` was written since. A rival has none of that segment's commits,
/// and nor has a founding that overruled its writer.
fn fork(other: &Founding, own: &Founding, segment: &Segment) -> Option<BranchPoint> {
    let is_shared = |id| other.path().any(|it| it == id);
    segment.name.writer.filter(|by| !is_shared(by.founding))?;
    let point = own.branches.iter().rfind(|it| is_shared(it.parent))?.point;
    (point != BranchPoint::Unrecorded).then_some(point)
}

/// The batches with writes beyond the `point`, and the chunks before it, which may be part of those.
async fn dropped_in(span: &Location, point: Version) -> io::Result<Vec<Batch>> {
    let batches = span.read().await?.into_iter().filter_map(|frame| frame.batch);
    let dropped = batches.map(Rc::unwrap_or_clone).filter_map(|batch| {
        if batch.batch_id.version > point {
            return (batch.bytes() > 0 || batch.chunked_commit.is_some()).then_some(batch);
        }
        matches!(batch.chunked_commit, Some(ChunkedCommit::Chunk { .. })).then(|| Batch {
            commits: Vec::new(),
            mutations: Default::default(),
            ..batch
        })
    });
    Ok(dropped.collect())
}
