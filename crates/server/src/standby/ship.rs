//! Sending a primary's batches to its standby, and seeding it in the same stream.
//!
//! To seed a range, the shipper reads it at the version of the batch that it is about to send, and appends a clear
//! of the range and the rows to that batch. Whatever the standby had there, it is exact from that version on. The
//! same batch records how far seeding has got, so either side may fail at any moment.

use std::{future::pending, time::Duration};

use futures::future::join;
use ledgerline_client::{RestoreNotice, Scan};
use ledgerline_host::cursor::{CommitReader, NoEntry};
use ledgerline_protocol::{
    GenerationId, KEYSPACE_END, Key, KeyRange, Mutation, MutationKind, Mutations, MutationsBuilder,
    Version, codec, key_after,
    messages::{
        changes::Committed,
        standby::{COMMIT_IDS, Mirrored, Ship, Shipment},
    },
    shard_map::WrittenOff,
    site::{MIRRORED, SEEDING_KEY, Site, SiteRole},
};
use ledgerline_rpc::Feed;
use ledgerline_runtime::{probe, race};

use super::SiteService;

/// A shipment is one round at the standby, whose recovery must copy the rounds in flight.
const BATCHES_MAX: usize = 32;
/// Carries 400 MB/s over a round trip of 80 ms.
const WINDOW_BYTES: usize = 32 << 20;
/// The stream waits no longer for a page of rows, and goes on without it.
const PAGE_TIMEOUT: Duration = Duration::from_secs(1);
const WRITTEN_OFF: &str = "the primary has written off rows that the standby still has. Keep them with \
    `ledgerline standby failover --force`, which drops all later commits, or drop them with \
    `ledgerline standby attach`";

impl SiteService {
    /// Ends with the stream's last message, if it has one.
    pub(super) async fn ship(&self, ask: Ship, feed: &Feed<Ship>) -> Option<Shipment> {
        let host = &self.host;
        if let Some(last) = conclusion(host.site().as_deref(), &ask, ask.after) {
            return Some(last);
        }
        let is_sequencer = || {
            host.cluster_state()
                .is_some_and(|it| it.generation.iter().any(|it| it.sequencer == host.info.process))
        };
        if is_sequencer() && !ask.insists {
            return None;
        }
        feed.widen(WINDOW_BYTES.min(host.settings.memory_bytes as usize / 32));
        let mut reached = match ask.seeded_to {
            Some(_) => ask.after,
            None => self.begin_seeding(&ask).await?,
        };
        let others = [WrittenOff::KEYS, COMMIT_IDS];
        let ranges = MIRRORED.iter().chain(&others).collect();
        let mut reader = match CommitReader::of_all(host, self.rpc.clone(), reached, ranges).await {
            // The standby has a batch that this site has not, so this one's disks have gone back.
            Ok(reader) if ask.seeded_to.is_some() && reader.origin != reached => {
                return Some(Shipment::Refused(Shipment::DIVERGED.into()));
            }
            Ok(reader) => reader,
            Err(why) => return (why == NoEntry::Trimmed).then_some(Shipment::Gone),
        };
        let (mut is_first, mut seeded_to) =
            (ask.seeded_to.is_none(), ask.seeded_to.clone().unwrap_or_default());
        let (mut batches, mut bytes, mut next_page_at) = (Vec::new(), 0, Version(0));
        let source_of = |version| host.cluster_state()?.generation_at(version);
        let mut follows = source_of(reached);
        loop {
            let concluded = async {
                if !batches.is_empty() {
                    return pending().await;
                }
                Err(host.wait_for_cluster_state(|it| conclusion(it.site(), &ask, reached)).await)
            };
            let committed = match race(concluded, async { Ok(reader.next().await) }).await {
                Ok(Ok(committed)) => committed,
                Ok(Err(why)) => return (why == NoEntry::Trimmed).then_some(Shipment::Gone),
                Err(last) => return Some(last),
            };
            // A cursor yields a batch only once the node knows its generation, and so its epoch.
            if conclusion(host.site().as_deref(), &ask, reached).is_some() {
                return None;
            }
            if *seeded_to == *KEYSPACE_END && writes_off_mirrored_keys(&committed) {
                probe("standby: was not sent a write-off");
                // The standby asks again after the batches before it, and is then refused.
                return Some(match batches.is_empty() {
                    true => Shipment::Refused(WRITTEN_OFF.into()),
                    false => Shipment::Batches { batches, seeded_to, follows },
                });
            }
            let mut batch = mirrored(source_of(committed.version), committed);
            let mut unrecorded_above = std::mem::replace(&mut reached, batch.version);
            if std::mem::take(&mut is_first) {
                batch.mutations = with_page(&batch.mutations, &ask, &Page::default());
            } else if *seeded_to < *KEYSPACE_END && reached >= next_page_at {
                // The next page waits for a commit made now. So the stream first catches up, and has a
                // batch to carry that page even if the primary is idle.
                let both = join(self.read_page(&seeded_to, reached), self.commit_nothing());
                let both = host.runtime.timeout(PAGE_TIMEOUT, both).await;
                let (page, present) = both.unwrap_or_default();
                next_page_at = present.unwrap_or(reached.plus(2 * PAGE_TIMEOUT.as_micros() as u64));
                if let Some(page) = page {
                    probe("standby: shipped a page of rows");
                    batch.mutations = with_page(&batch.mutations, &ask, &page);
                    seeded_to = page.next;
                    if *seeded_to == *KEYSPACE_END {
                        unrecorded_above = Version(0);
                    }
                }
            }
            self.add_gaps(&mut batch, unrecorded_above);
            bytes += batch.mutations.packed().len();
            batches.push(batch);
            if !reader.has_more()
                || batches.len() >= BATCHES_MAX
                || bytes >= host.settings.batch_bytes
                || conclusion(host.site().as_deref(), &ask, reached).is_some()
            {
                let (batches, seeded_to) = (std::mem::take(&mut batches), seeded_to.clone());
                let (turn, bytes) = (feed.turn().await.ok()?, std::mem::take(&mut bytes));
                let shipment = Shipment::Batches { batches, seeded_to, follows };
                follows = source_of(reached);
                feed.send_in(turn, shipment, bytes).await.ok()?;
            }
        }
    }

    /// Adds the notices of the gaps that end `above` some version. The primary records a gap only after its leap, and
    /// may be lost in between.
    fn add_gaps(&self, batch: &mut Mirrored, above: Version) {
        let Some(state) = self.host.cluster_state() else {
            return;
        };
        let version = batch.version;
        let gaps = state.gaps().filter(|gap| above < gap.resumed && gap.resumed <= version);
        for (gap, index) in gaps.zip((0..=u16::MAX).rev()) {
            let (key, notice) = (RestoreNotice::key(version, index), RestoreNotice::of_gap(gap));
            let value = notice.encode();
            let row = Mutation::new(MutationKind::Set, &key, &value);
            batch.mutations = batch.mutations.iter().chain([row]).collect();
        }
    }

    /// The version after which the stream begins. The standby's own versions must lie below it.
    async fn begin_seeding(&self, ask: &Ship) -> Option<Version> {
        self.database.advance_version_past(ask.after).await.ok()?;
        let present = self.database.run(|tx| tx.read_version()).await.ok()?;
        self.hold(ask.attachment, ask.epoch, present).await?;
        Some(present)
    }

    async fn read_page(&self, from: &Key, version: Version) -> Option<Page> {
        let mut ahead = MIRRORED.iter().skip_while(|range| range.end <= *from);
        let whole = ahead.next()?;
        let mut range = KeyRange::new(from.max(&whole.begin).clone(), whole.end.clone());
        let tx = self.database.begin();
        tx.configure(|options| options.bulk_scans = true);
        tx.set_read_version(version);
        let scan = Scan::from(&range).bytes_target(self.host.settings.batch_bytes);
        let page = tx.snapshot().get_range(scan).await.ok()?;
        if page.more {
            range.end = key_after(&page.rows.last()?.0);
        }
        let next = match range.end < whole.end {
            true => range.end.clone(),
            false => ahead.next().map_or(Key::from_static(KEYSPACE_END), |it| it.begin.clone()),
        };
        // A standby locks only the keys of imports that begin after its seeding.
        let is_locked =
            self.host.cluster_state()?.configuration.locks.hidden_at(version).count() > 0;
        (!is_locked || *next < *KEYSPACE_END).then_some(Page {
            range: Some(range),
            rows: page.rows,
            next,
        })
    }

    async fn commit_nothing(&self) -> Option<Version> {
        let tx = self.database.begin();
        tx.add_write_conflict_key(SEEDING_KEY);
        Some(tx.commit().await.ok()??.version)
    }
}

#[derive(Default)]
struct Page {
    range: Option<KeyRange>,
    /// All that the range has.
    rows: Vec<(Key, Key)>,
    /// Where the next page begins.
    next: Key,
}

fn with_page(mutations: &Mutations, ask: &Ship, Page { range, rows, next }: &Page) -> Mutations {
    let mut all = MutationsBuilder::default();
    all.extend(mutations);
    if let Some(KeyRange { begin, end }) = range {
        all.push(Mutation::new(MutationKind::ClearRange, begin, end));
    }
    rows.iter().for_each(|(key, value)| all.push(Mutation::new(MutationKind::Set, key, value)));
    let progress = [&ask.attachment.to_be_bytes()[..], next].concat();
    all.push(Mutation::new(MutationKind::Set, SEEDING_KEY, &progress));
    all.finish()
}

/// How the stream ends, if no batch may follow the one at `reached`.
fn conclusion(site: Option<&Site>, ask: &Ship, reached: Version) -> Option<Shipment> {
    let refusal = |why: &str| Some(Shipment::Refused(why.into()));
    let Some(site) = site.filter(|it| it.attachment == ask.attachment && it.peer.is_some()) else {
        return refusal("the primary has detached this standby");
    };
    match site.role {
        SiteRole::Primary if site.epoch == ask.epoch => None,
        SiteRole::HandedOver if site.epoch == ask.epoch + 1 => {
            (reached >= site.began).then_some(Shipment::HandedOver(site.began))
        }
        _ => refusal("the other site is not the primary"),
    }
}

/// The standby may have the last copy of those.
fn writes_off_mirrored_keys(committed: &Committed) -> bool {
    let mut records =
        committed.mutations.iter().filter_map(|it| WrittenOff::decode(it.key, it.operand));
    records.any(|record| MIRRORED.iter().any(|range| range.intersects(&record.range)))
}

fn mirrored(source: Option<GenerationId>, Committed { version, mutations }: Committed) -> Mirrored {
    let is_clear = |it: &Mutation| it.kind == MutationKind::ClearRange;
    let is_within = |it: &Mutation| {
        MIRRORED.iter().any(|range| *range.begin <= *it.key && *it.operand <= *range.end)
    };
    let is_record = |it: &Mutation| WrittenOff::KEYS.contains(it.key);
    let (mut last, mut needs_cutting) = (None, false);
    for (mutation, place) in mutations.placed() {
        needs_cutting |= is_clear(&mutation) && !is_within(&mutation) || is_record(&mutation);
        last = Some((mutation, place.start));
    }
    let (ids, end) = last.filter(|it| *it.0.key == *COMMIT_IDS.begin).expect("a log sent no ids");
    let commits = codec::decode(ids.operand).expect("a log encoded them");
    let mutations = mutations.slice(..end);
    if !needs_cutting {
        return Mirrored { version, commits, mutations, source };
    }
    let mut cut = MutationsBuilder::default();
    for mutation @ Mutation { kind, key, operand } in mutations.iter().filter(|it| !is_record(it)) {
        if !is_clear(&mutation) {
            cut.push(mutation);
            continue;
        }
        let parts = MIRRORED.iter().map(|it| (key.max(&it.begin), operand.min(&it.end)));
        for (begin, end) in parts.filter(|(begin, end)| begin < end) {
            cut.push(Mutation::new(kind, begin, end));
        }
    }
    Mirrored { version, commits, mutations: cut.finish(), source }
}
