//! A tenant that tries every kind of request through the storm, while an operator changes and revokes its rights.
//!
//! Keys lie in a few *areas*, and the operator's own record says what the tenant may do in each. Every outcome is held
//! against that record, unless a change was under way: nothing beyond the rights may succeed, and nothing within them
//! may be denied. Between the areas lie keys that the tenant is never granted. They all contain [`SECRET`], and the
//! network fails the run if any reply to the tenant does.

use std::{
    cell::{Cell, RefCell},
    rc::Rc,
    time::Duration,
};

use futures::future::join3;
use ledgerline_client::{ChangeFeedError, Database, Error, Result, Tenant, Transaction};
use ledgerline_protocol::{Key, KeyRange, Trust, messages::control::GetStatus};
use ledgerline_runtime::{probe, race};

use crate::{cluster::Cluster, model::Row, operator::Operator, world::SimRng};

const NAME: &str = "drill";
const SECRET: &str = "not-for-the-tenant";
const AREAS: usize = 3;
const PATIENCE: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, Debug, PartialEq, PartialOrd)]
enum Right {
    None,
    Read,
    Write,
}

pub struct TenantDrill {
    cluster: Rc<Cluster>,
    operator: Rc<Operator>,
    tenant: Database,
    rng: SimRng,
    /// The rights that every node has confirmed, and since when. `None` while they change.
    confirmed: Cell<Option<([Right; AREAS], Duration)>>,
    denied_keys: RefCell<Vec<Key>>,
}

impl TenantDrill {
    pub fn new(cluster: &Rc<Cluster>, operator: &Rc<Operator>) -> Self {
        let machine = cluster.network.add_machine_of(NAME, SECRET);
        Self {
            tenant: cluster.connect(&cluster.director, machine, Trust::Client),
            cluster: cluster.clone(),
            operator: operator.clone(),
            rng: cluster.rng.fork(),
            confirmed: Cell::default(),
            denied_keys: RefCell::default(),
        }
    }

    /// Never ends.
    pub async fn run(&self) {
        let changing = async {
            loop {
                self.change_rights().await;
                self.rest(0.5).await;
            }
        };
        let hiding = async {
            loop {
                self.write_secrets().await;
                self.rest(0.1).await;
            }
        };
        let asking = async {
            loop {
                race(self.try_something(), self.cluster.sleep(PATIENCE)).await;
                self.rest(0.02).await;
            }
        };
        join3(changing, hiding, asking).await;
    }

    /// Nothing of a denied commit may be among the cluster's `contents`.
    pub fn check(&self, contents: &[Row]) -> std::result::Result<(), String> {
        match contents.iter().find(|(key, _)| self.denied_keys.borrow().contains(key)) {
            Some((key, _)) => Err(format!("a denied commit has written {key:?}")),
            None => Ok(()),
        }
    }

    async fn rest(&self, share_of_storm_max: f64) {
        let storm = self.cluster.scenario.fault_mix.duration;
        self.cluster.sleep(storm.mul_f64(share_of_storm_max * self.rng.fraction())).await
    }

    async fn change_rights(&self) {
        let database = &self.operator.database;
        let rights = [(); AREAS].map(|()| self.rng.pick(&[Right::None, Right::Read, Right::Write]));
        let prefixes =
            |right| (0..AREAS).filter(|&it| rights[it] == right).map(|it| area(it).begin).collect();
        let (read, write) = (prefixes(Right::Read), prefixes(Right::Write));
        let tenant = Tenant { read, write, share: self.rng.pick(&[1, 5]), ..Tenant::default() };
        self.confirmed.set(None);
        let changed = match rights == [Right::None; AREAS] {
            true => database.revoke_tenant(NAME).await,
            false => database.reinstate_tenant(NAME, &tenant).await,
        };
        let Ok(version) = changed else { return };
        let nodes = || Vec::from_iter(self.cluster.nodes().iter().map(|it| it.address.clone()));
        while !database.confirm_tenants(version, &nodes()).await.is_empty() {}
        self.confirmed.set(Some((rights, self.cluster.timeline().now())));
    }

    async fn write_secrets(&self) {
        let write = async |tx: Transaction| {
            for gap in 0..=AREAS {
                let key = format!("tenant/{gap}-{SECRET}/{}", self.rng.below(10));
                tx.set(key, SECRET.repeat(self.rng.within(1..=30)));
            }
            Ok(())
        };
        _ = self.operator.database.run(write).await;
    }

    async fn try_something(&self) {
        let Self { rng, tenant, .. } = self;
        let (place, is_too_wide, before) =
            (rng.below(AREAS), rng.chance(0.2), self.confirmed.get());
        let key = Key::from(format!("tenant/{place}/{}", rng.u64()));
        let range = KeyRange::new(area(place).begin, area(place + usize::from(is_too_wide)).end);
        let (needed, outcome) = match rng.below(5) {
            0 => {
                let node = rng.pick(&self.cluster.nodes()).address.clone();
                _ = tenant.rpc().call(&node, &GetStatus { forwarded: false }).await;
                _ = tenant.run(|tx| tx.locations(KeyRange::USER)).await;
                _ = tenant.snapshots().await;
                return;
            }
            1 | 2 => (Right::Read, self.read(range).await),
            _ => (Right::Write, self.write(&key, range).await),
        };
        let is_denied = matches!(outcome, Err(Error::Denied(_)));
        if is_denied && needed == Right::Write {
            self.denied_keys.borrow_mut().push(key);
        }
        assert!(!is_too_wide || outcome.is_err(), "a tenant has reached beyond its area");
        let Some((rights, _)) = before.filter(|_| before == self.confirmed.get()) else { return };
        probe("tenants: an outcome was held against the rights");
        let is_allowed = needed <= rights[place] && !is_too_wide;
        assert!(
            if is_allowed { !is_denied } else { outcome.is_err() },
            "with the rights {rights:?}, a tenant's {needed:?} in area {place} gave {outcome:?}"
        );
    }

    async fn read(&self, range: KeyRange) -> Result<()> {
        let tenant = &self.tenant;
        match self.rng.below(5) {
            0 => tenant.run(|tx| tx.estimated_size(range.clone())).await.map(drop),
            1 => tenant.run(|tx| tx.split_points(range.clone(), 100)).await.map(drop),
            2 => {
                let after = tenant.run(|tx| tx.read_version()).await?;
                tenant.changes(range, after).next().await.map(drop).map_err(|error| match error {
                    ChangeFeedError::Cluster(error) => error,
                    _ => Error::TooOld,
                })
            }
            _ => {
                let rows = tenant.run(|tx| tx.get_range(&range)).await?.rows;
                assert!(rows.iter().all(|(key, _)| range.contains(key)), "a row out of range");
                tenant.run(|tx| tx.get(&range.begin)).await.map(drop)
            }
        }
    }

    async fn write(&self, key: &Key, range: KeyRange) -> Result<()> {
        let clears = self.rng.chance(0.2);
        let write = async |tx: Transaction| {
            match clears {
                true => tx.without_write_conflicts().clear_range(&range.begin, &range.end),
                false => tx.add_write_conflict_range(&range.begin, &range.end),
            }
            tx.set(key, "");
            Ok(())
        };
        self.tenant.run(write).await
    }
}

fn area(place: usize) -> KeyRange {
    KeyRange::prefix(format!("tenant/{place}/").as_bytes())
}
