//! An operator gives the standby's commands at random, at either site, and interrupts some. Meanwhile the link between
//! the sites comes and goes. Only a failover that the operator vouches for may drop a commit, and nothing may undo a
//! revocation or mislead a feed.

use std::{
    cell::{Cell, RefCell},
    collections::BTreeSet,
    time::Duration,
};

use futures::future::{join, join_all};
use ledgerline_client::{
    ChangeFeedError, Database, Options, Position, Transaction,
    admin::{self, AdminError},
};
use ledgerline_protocol::{
    KeyRange, Trust,
    messages::control::Configure,
    site::{Site, SiteChange},
};
use ledgerline_runtime::race;

use ledgerline_sim::{run::run, story::Story};
use ledgerline_stories::{SECOND, chosen_seed, play_in_parallel, sites::Sites, tenants::writer_of};

use super::{rights::connect_locally, scenario};

const STEPS: usize = 20;
const ROWS: KeyRange = KeyRange::of_static(b"row/", b"row0");

type Keys = BTreeSet<Vec<u8>>;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    SwitchOver,
    /// The link fails as the primary hands over.
    BreakSwitchOver,
    FailOver,
    ForceFailOver,
    /// The other site is off during a failover.
    Disaster,
    Detach,
    ForceDetach,
    Attach,
    Revoke,
    Restart,
}

struct Walk<'a> {
    sites: &'a Sites,
    is_cut: Cell<bool>,
    acknowledged: RefCell<Keys>,
    revoked: Vec<String>,
    /// What a reader had seen at each position.
    readings: Vec<(Position, Keys)>,
}

fn tenant_name(number: usize) -> String {
    format!("tenant{number}")
}

async fn keys(tx: &Transaction) -> ledgerline_client::Result<Keys> {
    Ok(tx.get_range(&ROWS).await?.rows.into_iter().map(|(key, _)| key.to_vec()).collect())
}

fn impatient(database: Database) -> Database {
    database.with_options(Options { timeout: Some(2 * SECOND), ..Options::default() })
}

impl Walk<'_> {
    fn set_cut(&self, is_cut: bool) {
        let (network, links) = (&self.sites.clusters[0].network, self.sites.between_nodes());
        match (self.is_cut.replace(is_cut), is_cut) {
            (false, true) => network.cut(&links),
            (true, false) => network.heal(&links),
            _ => {}
        }
    }

    async fn within<T>(&self, limit: Duration, work: impl Future<Output = T>) -> Option<T> {
        race(async { Some(work.await) }, async {
            self.sites.sleep(limit).await;
            None
        })
        .await
    }

    /// Revokes as the command does, and returns whether it would report success.
    async fn revoke(&self, site: usize, name: &str) -> bool {
        let (operator, record) = (self.sites.local(site, Trust::Operator), self.sites.record(site));
        let record = record.await;
        let Ok(version) = operator.revoke_tenant(name).await else { return false };
        self.sites.admin(site).peer_confirms_tenants(&record, version).await
    }

    /// Follows the advice of `tenant list`.
    async fn resume_tenants(&self, site: usize) {
        let operator = self.sites.local(site, Trust::Operator);
        if self.sites.admin(site).are_tenants_suspended().await.is_ok_and(|it| it) {
            let Ok(table) = operator.tenants().await else { return };
            for name in self.revoked.iter().filter(|name| table.contains_key(*name)) {
                let Ok(_) = operator.revoke_tenant(name).await else { return };
            }
            _ = operator.resume_tenants().await;
        }
    }

    async fn attach(&self, site: usize) -> Result<(), AdminError> {
        if self.sites.record(1 - site).await.is_primary() {
            self.resume_tenants(1 - site).await;
        }
        self.sites.try_attaching(site).await
    }

    async fn hand_over_unheard(&self, site: usize) -> Result<(), AdminError> {
        let Site { attachment, epoch, .. } = *self.sites.record(site).await;
        let (operator, file) =
            (self.sites.local(1 - site, Trust::Operator), self.sites.clusters[1 - site].file());
        let is_ready = self.sites.admin(site).status().await?.is_ready();
        if is_ready && !self.is_cut.get() && self.sites.record(1 - site).await.is_primary() {
            self.sites.sleep(SECOND).await;
            self.set_cut(true);
            let change = Configure::Site(SiteChange::HandOver { attachment, epoch });
            self.offer_row(1 - site).await;
            admin::configure(operator.rpc(), &file, change).await?;
        }
        Ok(())
    }

    /// Returns the tenant that it has revoked, if any.
    async fn take(&self, step: Step, site: usize, number: usize) -> Option<String> {
        let admin = self.sites.admin(site);
        let outcome = match step {
            Step::SwitchOver => admin.switch_over().await.map(drop),
            Step::BreakSwitchOver => self.hand_over_unheard(site).await,
            Step::FailOver | Step::Disaster => admin.fail_over(false).await.map(drop),
            Step::ForceFailOver => admin.fail_over(true).await.map(drop),
            Step::Detach => admin.detach(false).await.map(drop),
            Step::ForceDetach => admin.detach(true).await.map(drop),
            Step::Attach => self.attach(site).await,
            Step::Revoke => {
                let name = tenant_name(number);
                return self.revoke(site, &name).await.then_some(name);
            }
            Step::Restart => Ok(()),
        };
        tracing::info!(?outcome, "the command ends");
        None
    }

    /// Offers `site` a row. If it takes that, it must have all earlier ones. Returns the row's key.
    async fn offer_row(&self, site: usize) -> Option<Vec<u8>> {
        let key = format!("row/{}", self.sites.clusters[0].rng.u64()).into_bytes();
        let write = async |tx: Transaction| {
            tx.set(key.clone(), "");
            keys(&tx).await
        };
        let all = impatient(self.sites.local(site, Trust::Client)).run(write).await.ok()?;
        let before = self.acknowledged.replace(all.clone());
        assert_eq!(before.difference(&all).count(), 0, "site {site} lacks commits");
        Some(key)
    }

    async fn read(&self, site: usize) -> Option<(Position, Keys)> {
        let database = impatient(self.sites.local(site, Trust::Client));
        let read = async |tx: Transaction| Ok((tx.read_version().await?, keys(&tx).await?));
        let (version, seen) = database.run(read).await.ok()?;
        Some((self.within(2 * SECOND, database.position_at(version)).await?.ok()?, seen))
    }

    async fn assert_revoked_are_refused(&self, site: usize) {
        let reads = self.revoked.iter().map(async |name| {
            let tenant = impatient(connect_locally(&self.sites.clusters[site], name));
            let read = tenant.run(|tx| tx.get("t/x")).await;
            assert!(read.is_err(), "site {site} serves the revoked {name}");
        });
        join_all(reads).await;
    }

    /// Returns false once the operator has made two primaries, by vouching for a site that was detached.
    async fn step(&mut self, number: usize) -> bool {
        use Step::*;
        let (sites, rng) = (self.sites, &self.sites.clusters[0].rng);
        let step = rng.pick_weighted(&[
            (SwitchOver, 6),
            (BreakSwitchOver, 5),
            (FailOver, 5),
            (ForceFailOver, 2),
            (Disaster, 2),
            (Detach, 1),
            (ForceDetach, 2),
            (Attach, 5),
            (Revoke, 3),
            (Restart, 1),
        ]);
        // Mostly at the site that the command is meant for.
        let primary = usize::from(sites.record(1).await.is_primary());
        let meant = if matches!(step, Detach | Revoke) { primary } else { 1 - primary };
        let site = if rng.chance(0.75) { meant } else { 1 - meant };
        let is_vouched =
            matches!(step, ForceFailOver | Disaster) && !sites.record(site).await.is_primary();
        let limit = if rng.chance(0.3) { rng.millis(50.0, 2000.0) } else { 60 * SECOND };
        let (is_cut, cut_after) =
            (rng.chance(if self.is_cut.get() { 0.6 } else { 0.2 }), rng.millis(20.0, 1500.0));
        let off = [(Disaster, 1 - site), (Restart, site)].into_iter().find(|it| it.0 == step);
        tracing::info!(number, ?step, site, ?limit, is_cut, ?cut_after, "the operator acts");

        off.inspect(|it| sites.cut_power(it.1));
        let change_link = async {
            if step != BreakSwitchOver {
                sites.sleep(cut_after).await;
                self.set_cut(is_cut);
            }
        };
        let (revoked, ()) =
            join(self.within(limit, self.take(step, site, number)), change_link).await;
        self.revoked.extend(revoked.flatten());
        if is_vouched {
            self.set_cut(false);
        }
        off.inspect(|it| sites.restore_power(it.1));
        sites.sleep(if is_vouched { 6 * SECOND } else { rng.millis(100.0, 5000.0) }).await;

        let (first, second) = join(sites.record(0), sites.record(1)).await;
        let roles = [&first, &second].map(|it| (it.role, it.epoch, it.peer.is_some()));
        tracing::info!(?roles, "the records");
        if is_vouched && first.is_primary() && second.is_primary() {
            let is_parted = first.attachment != second.attachment || first.peer.is_none();
            assert!(is_parted || second.peer.is_none(), "a replaced primary goes on");
            return false;
        }
        for writer in 0..2 {
            if is_vouched && writer == site && [&first, &second][site].is_primary() {
                self.acknowledged.take();
            }
            if self.offer_row(writer).await.is_some() {
                self.assert_revoked_are_refused(writer).await;
            }
            self.readings.extend(self.read(writer).await);
        }
        true
    }

    /// Once the link is back, the guide's commands lead to one primary with a standby, and lose nothing.
    async fn mend(&self) -> usize {
        self.set_cut(false);
        loop {
            self.sites.sleep(5 * SECOND).await;
            for site in 0..2 {
                if self.sites.record(site).await.is_primary() {
                    let is_ready = self.sites.admin(1 - site).status().await;
                    if is_ready.is_ok_and(|it| it.is_ready()) {
                        return site;
                    }
                    let outcome = self.attach(1 - site).await;
                    tracing::info!(site, ?outcome, "attached");
                    if outcome.is_err_and(|it| it.to_string().contains("detach --force")) {
                        _ = self.sites.admin(site).detach(true).await;
                    }
                    self.sites.sleep(5 * SECOND).await;
                    break;
                }
            }
            let (first, second) = join(self.sites.record(0), self.sites.record(1)).await;
            for site in (0..2).filter(|_| !first.is_primary() && !second.is_primary()) {
                if self
                    .read(site)
                    .await
                    .is_some_and(|it| it.1.is_superset(&self.acknowledged.borrow()))
                {
                    let outcome = self.sites.admin(site).fail_over(true).await;
                    tracing::info!(site, ?outcome, "forced");
                    break;
                }
            }
        }
    }

    /// Each position is refused, or its feed leads from what its reader saw to what the primary has.
    async fn audit(&self, primary: usize) {
        let last = self.offer_row(primary).await.expect("the primary takes a commit");
        let all = self.acknowledged.take();
        self.assert_revoked_are_refused(primary).await;
        let database = self.sites.local(primary, Trust::Client);
        for (position, seen) in &self.readings {
            let (mut feed, mut seen) = (database.changes(ROWS, *position), seen.clone());
            while !seen.contains(&last) {
                match feed.next().await {
                    Ok(changes) => {
                        let mutations = changes.commits.iter().flat_map(|it| it.mutations.iter());
                        seen.extend(mutations.map(|it| it.key.to_vec()));
                    }
                    Err(ChangeFeedError::TooFarBehind(_)) => break,
                    Err(error) => panic!("a feed after {position:?} was told: {error}"),
                }
            }
            assert!(!seen.contains(&last) || seen == all, "the feed after {position:?} misleads");
        }
    }
}

#[test]
fn no_sequence_of_commands_drops_a_commit_unasked_or_undoes_a_revocation() {
    play_in_parallel(chosen_seed().map_or(0..12, |seed| seed..seed + 1), |seed| {
        let report = run(seed, scenario(), async |cluster, history| {
            let story = Story::found(cluster.clone(), history).await?;
            story.heal().await?;
            let sites = &Sites::start(&cluster, cluster.rng.chance(0.3)).await;
            let operator = sites.local(0, Trust::Operator);
            for number in 0..STEPS {
                operator.set_tenant(&tenant_name(number), &writer_of("t/")).await.unwrap();
            }
            sites.attach(1).await;
            let (is_cut, acknowledged, revoked, readings) = Default::default();
            let mut walk = Walk { sites, is_cut, acknowledged, revoked, readings };
            let play = async {
                for number in 0..STEPS {
                    if !walk.step(number).await {
                        return;
                    }
                }
                walk.audit(walk.mend().await).await;
            };
            story.within(500 * SECOND, "get back to one primary with a standby", play).await
        });
        assert_eq!(report.violation, None, "seed {seed}");
    });
}
