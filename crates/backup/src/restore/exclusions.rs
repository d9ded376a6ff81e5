//! Which long operations exclude each other, and where that is enforced.
//!
//! | a restore or an import, beside | outcome | enforced by |
//! |---|---|---|
//! | another, of overlapping keys | The later is refused, unless it replaces an import, or a restore replaces one that was cut short | [`admit`] |
//! | a site that is not the primary | Refused, or ended before it writes | [`check_site`], and the controller's refusal of the lock |
//! | a primary that has a standby | Likewise for a restore, whose rows may pass the logs. An import goes on, and [locks both sites](super::mirrored) | the same |
//! | `standby attach`, once the keys are locked | The attach is refused | the controller |
//! | a seeding of its site | Ended, since its rows are replaced | [`end_if_seeded`] |
//! | a write-off of its keys | It fails at its end | [`finish`](super::target::finish) |
//! | a snapshot or an export of its keys | Those are refused | the lock |
//! | an expiry of its backup | That spares its snapshot | [`oldest_needed`] |
//!
//! None waits for the other to end, so none can act long after its operator has given up on it.

use ledgerline_client::{Database, Scan, Transaction};
use ledgerline_protocol::Version;

use super::state::{Failure, Phase, Restore};
use crate::{Catalog, Error, Result, job::as_system};

pub(super) const UNFINISHED_MAX: usize = 32;
/// The cluster remembers this many restores that have ended.
const ENDED_KEPT: usize = 32;

/// Records a new restore or import, or says why it may not begin. Safe to repeat.
pub(super) async fn admit(database: &Database, tx: &Transaction, restore: &Restore) -> Result<()> {
    let (all, target) = (Restore::read_all(tx).await?, restore.goal.target());
    if all.iter().any(|found| found.id == restore.id) {
        return Ok(());
    }
    check_site(database, restore)?;
    check_unclaimed(&all, restore)?;
    let (unfinished, ended): (Vec<_>, Vec<_>) = all.iter().partition(|it| it.is_unfinished());
    if unfinished.len() >= UNFINISHED_MAX {
        return Err(Error::TooManyRestores(UNFINISHED_MAX));
    }
    // Checked again under the lock, but verifying may take hours.
    let first_row = || tx.snapshot().get_range(Scan::from(&target).limit(1));
    if !restore.may_overwrite && !first_row().await?.rows.is_empty() {
        return Err(Error::NotEmpty(target));
    }
    // Nobody can tell whether an import's command has died. If not, this ends it.
    for replaced in unfinished.into_iter().filter(|it| it.goal.target().intersects(&target)) {
        let why = Failure::Other("a later restore or import has replaced it".into());
        Restore { failure: replaced.failure.clone().or(Some(why)), ..replaced.clone() }.write(tx);
    }
    ended.iter().rev().skip(ENDED_KEPT).for_each(|old| old.remove(tx));
    restore.write(tx);
    Ok(())
}

/// Fails if `restore` would end another that the cluster works on, or leave part of another's keys
/// half written.
pub(super) fn check_unclaimed(all: &[Restore], restore: &Restore) -> Result<()> {
    let target = restore.goal.target();
    for other in all.iter().filter(|other| other.id != restore.id && other.is_unfinished()) {
        let (range, version) = (other.goal.target(), other.goal.version);
        let gives_way = other.is_import() || !(other.is_running() || restore.is_import());
        let is_replaced = restore.may_overwrite && target.covers(&range) && gives_way;
        if range.intersects(&target) && !is_replaced {
            return Err(Error::OtherRestore { range, version });
        }
    }
    Ok(())
}

pub(super) fn check_site(database: &Database, restore: &Restore) -> Result<()> {
    let site = database.view().get().and_then(|it| it.cluster_state.configuration.site.clone());
    let why = match site {
        Some(site) if site.is_paired() && !restore.is_import() => {
            "a cluster that has a standby, or is one, cannot be restored into: first \
             `ledgerline standby detach`, or restore elsewhere and `import`"
        }
        Some(site) if !site.is_primary() => "this site is not the primary: import at the other",
        _ => return Ok(()),
    };
    Err(Error::CannotRestore(why.into()))
}

/// Ends `restore` if the site has become a standby since it began.
pub(super) fn end_if_seeded(database: &Database, tx: &Transaction, restore: &mut Restore) {
    let site = database.view().get().and_then(|it| it.cluster_state.configuration.site.clone());
    if restore.is_unfinished() && site.is_some_and(|it| !it.is_exact_at(restore.phase_began)) {
        let why = "this site became a standby, and has the primary's rows".into();
        (restore.phase, restore.failure) = (Phase::Verifying, Some(Failure::Other(why)));
        restore.write(tx);
    }
}

/// The oldest version that an expiry of `catalog` must keep, for the cluster's unfinished restores.
pub async fn oldest_needed(database: &Database, catalog: &Catalog) -> Result<Option<Version>> {
    let all = as_system(database).try_run(async |tx| Restore::read_all(&tx).await).await?;
    let own = all.iter().filter(|it| it.is_unfinished() && it.goal.backup == catalog.id);
    Ok(own.map(|it| it.goal.oldest_needed(catalog)).min())
}
