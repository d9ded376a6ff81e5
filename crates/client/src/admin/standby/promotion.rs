//! Making a site the primary.
//!
//! All that can refuse a command is checked before either site changes its role. While the other site runs, a failover
//! drops nothing: it is a switchover, or is refused. Only `--force` overrides that, at a site that cannot follow.

use std::{sync::Arc, time::Duration};

use ledgerline_protocol::{
    limits::VERSIONS_PER_SECOND,
    messages::control::GetStatus,
    site::{Claim, Site, SiteChange, SiteRole, Witness},
    status::Status,
};
use ledgerline_runtime::{Instant, Signal, race};

use super::{AdminError, CHANGE_TIMEOUT, POLL, Result, SiteAdmin, VIEW_TIMEOUT, refuse, site_in};

/// A site counts as lost if none of its nodes answers for this long, or if it stays unavailable for the second.
const SILENCE_MAX: Duration = Duration::from_millis(1500);
const RECOVERY_MAX: Duration = Duration::from_secs(10);
/// A switchover pauses commits for as long as the lag, so it waits for a smaller one than this.
const SWITCHOVER_LAG_MAX: Duration = Duration::from_secs(1);

/// What the other site has said of itself.
struct Sighting {
    admin: SiteAdmin,
    site: Arc<Site>,
    is_running: bool,
}

impl SiteAdmin {
    /// Makes this standby the primary, and the primary its standby. Nothing is lost.
    pub async fn switch_over(&self) -> Result<Arc<Site>> {
        let began = self.runtime.now();
        let (site, primary) = loop {
            let site = self.own_record().await?;
            if site.is_primary() {
                return Ok(site);
            }
            let Some(primary) = self.peer(&site).filter(|_| site.is_standby()) else {
                return refuse("this site has stopped, and is no standby: attach it again");
            };
            match self.obstacle_to_switchover(&site, &primary).await {
                None => break (site, primary),
                Some(obstacle) if self.runtime.now() - began > VIEW_TIMEOUT => {
                    return refuse(format!("nothing was changed, because {obstacle}"));
                }
                Some(_) => self.runtime.sleep(POLL).await,
            }
        };
        match primary.change(hand_over(&site), CHANGE_TIMEOUT).await {
            Ok(_) => self.await_takeover(&site).await,
            Err(AdminError::NoController) => refuse(
                "the primary has not answered, and may yet hand over. The sites then finish by \
                 themselves: see `ledgerline standby status`",
            ),
            Err(error) => Err(error),
        }
    }

    async fn obstacle_to_switchover(&self, site: &Site, primary: &Self) -> Option<String> {
        let (progress, status, theirs) =
            futures::join!(self.nodes.progress(), self.quick_status(), primary.quick_status());
        let (Some((progress, _)), Some(status)) = (progress, status) else {
            return Some("the standby does not answer".into());
        };
        let theirs = theirs.and_then(|it| it.configuration.site);
        // Feeds that are behind the seeding's end could not go on.
        let settled = site.exact_from.map(|from| from.plus(VERSIONS_PER_SECOND));
        if hand_over(site).is_due(theirs.as_deref()) == Ok(false) {
            None
        } else if let Some(trouble) = progress.trouble {
            Some(trouble)
        } else if settled.is_none() || progress.version < settled {
            Some("the standby is still being seeded".into())
        } else if !status.available {
            let what = status.waiting_for.unwrap_or_else(|| "a recovery".into());
            Some(format!("the standby is waiting for {what}"))
        } else if theirs.is_none() {
            Some("the primary does not answer".into())
        } else if progress.lag.is_none_or(|lag| lag > SWITCHOVER_LAG_MAX)
            || !primary.is_followed().await
        {
            Some(format!("the standby is more than {SWITCHOVER_LAG_MAX:?} behind"))
        } else {
            None
        }
    }

    /// Whether a batch that this primary has yet to make reaches its standby soon. The lag tells only of the past.
    async fn is_followed(&self) -> bool {
        let database = self.database();
        let next = async {
            database.replicated(database.run(|tx| tx.read_version()).await?.plus(1)).await
        };
        matches!(self.runtime.timeout(VIEW_TIMEOUT, next).await, Ok(Ok(true)))
    }

    async fn quick_status(&self) -> Option<Status> {
        self.nodes.call(&GetStatus { forwarded: false }).await
    }

    async fn await_takeover(&self, before: &Site) -> Result<Arc<Site>> {
        let is_later = |site: &Arc<Site>| site.is_primary() && site.epoch > before.epoch;
        let taken_over =
            self.watching(async |view| view.wait_for(|it| site_in(it).filter(is_later)).await);
        self.runtime.timeout(CHANGE_TIMEOUT, taken_over).await.or_else(|_| {
            refuse(
                "the primary has handed over, and this site has not taken over yet. It will once \
                 it has the last commits. To go back instead, which loses nothing, use \
                 `ledgerline standby failover` at the other site",
            )
        })
    }

    /// Makes this site the primary, by a switchover if the other still takes part. `is_forced` does without the
    /// witness's consent, and replaces a running primary that this site cannot follow. It suspends the tenants.
    pub async fn fail_over(&self, is_forced: bool) -> Result<Arc<Site>> {
        let (reached, followed_at) = (Signal::new(None), Signal::new(self.runtime.now()));
        let watch = self.nodes.follow_progress(|progress| {
            if progress.version > reached.get() {
                reached.set(progress.version);
                followed_at.set(self.runtime.now());
            }
        });
        race(self.replace_primary(is_forced, &followed_at), async { match watch.await {} }).await
    }

    /// This site has had nothing from the primary since `followed_at`.
    async fn replace_primary(
        &self,
        is_forced: bool,
        followed_at: &Signal<Instant>,
    ) -> Result<Arc<Site>> {
        let mut site = self.own_record().await?;
        if site.is_primary() {
            return Ok(site);
        }
        let other = self.look_for_peer(&site).await;
        if let Some(other) = &other {
            site = self.tell(site, &other.admin, &other.site, CHANGE_TIMEOUT).await?;
        }
        let &Site { attachment, epoch, .. } = &*site;
        let fail_over = |drops_witness| SiteChange::FailOver { attachment, epoch, drops_witness };
        fail_over(false).is_due(Some(&site)).or_else(refuse)?;
        if site.role == SiteRole::Stopped && !is_forced {
            return refuse(
                "this site has stopped, and lacks all that the other has committed since. To drop \
                 all of that, add --force",
            );
        }
        let running = other.as_ref().filter(|it| it.is_running);
        if let Some(other) = running
            && (!is_forced || self.can_follow(&site, &other.site).await)
            && let Some(outcome) = self.take_over_from(&site, &other.site).await
        {
            return outcome;
        }
        self.await_silence(&site, followed_at)
            .await
            .or_else(|it| is_forced.then_some(()).ok_or(it))?;
        let drops_witness = self.ask_for_consent(&site, is_forced).await?;

        // The site to which this one has handed over must not take over meanwhile.
        let call_off = SiteChange::CallOff { attachment, epoch: epoch.saturating_sub(1) };
        if let Some(other) = running.filter(|_| site.role == SiteRole::HandedOver)
            && call_off.is_due(Some(&other.site)) == Ok(true)
        {
            other.admin.change(call_off, CHANGE_TIMEOUT).await?;
        }
        if is_forced {
            self.suspend_tenants(&site).await?;
        }
        let site = self.change(fail_over(drops_witness), CHANGE_TIMEOUT).await?;
        if let Some(other) = running {
            _ = other.admin.tell(other.site.clone(), self, &site, VIEW_TIMEOUT).await;
        }
        Ok(site)
    }

    /// The other site may have confirmed a revocation after it had given this one up. To commit the suspension
    /// before it serves any tenant as the primary, this site first stops following.
    async fn suspend_tenants(&self, site: &Site) -> Result<()> {
        let database = self.database();
        let table = self.runtime.timeout(VIEW_TIMEOUT, database.tenants()).await;
        if matches!(table, Ok(Ok(table)) if table.is_empty()) {
            return Ok(());
        }
        self.stop(site).await?;
        database.suspend_tenants().await.or_else(|error| {
            refuse(format!(
                "this site has stopped, but its tenants are not suspended: {error}. Try again"
            ))
        })
    }

    async fn look_for_peer(&self, site: &Site) -> Option<Sighting> {
        let (admin, began, mut last) = (self.peer(site)?, self.runtime.now(), None::<Status>);
        let is_running =
            |it: &Status| it.available || it.waiting_for.as_deref() == Some(Witness::AWAITED);
        while !last.as_ref().is_some_and(is_running) {
            let may_recover = last.as_ref().is_some_and(|it| !it.is_quorum_lost);
            let end = began + if may_recover { RECOVERY_MAX } else { SILENCE_MAX };
            if self.runtime.now() >= end {
                break;
            }
            let pause = self.runtime.sleep(POLL);
            let answer = self.runtime.timeout(end - self.runtime.now(), admin.quick_status()).await;
            last = answer.ok().flatten().or(last);
            pause.await;
        }
        let status = last?;
        let is_running = is_running(&status);
        Some(Sighting { admin, site: status.configuration.site?, is_running })
    }

    /// Gives this site, whose record is `own`, that of the `other`, which may not reach it. Returns its record then.
    async fn tell(
        &self,
        own: Arc<Site>,
        other: &Self,
        theirs: &Site,
        limit: Duration,
    ) -> Result<Arc<Site>> {
        let news = SiteChange::Heard { from: other.remote.id, theirs: theirs.clone().into() };
        match news.is_due(Some(&own)) {
            Ok(true) => self.change(news, limit).await,
            _ => Ok(own),
        }
    }

    async fn can_follow(&self, site: &Site, theirs: &Site) -> bool {
        site.is_standby()
            && hand_over(site).is_due(Some(theirs)).is_ok()
            && self.nodes.progress().await.is_none_or(|(it, _)| it.trouble.is_none())
    }

    /// How a failover ends while the other site runs, with the record `theirs`. `None` if it would drop nothing there.
    async fn take_over_from(&self, site: &Site, theirs: &Site) -> Option<Result<Arc<Site>>> {
        match hand_over(site).is_due(Some(theirs)) {
            Ok(true) => Some(self.switch_over().await.or_else(|why| {
                refuse(format!("the primary still runs, so a switchover was tried: {why}"))
            })),
            Ok(false) => Some(self.await_takeover(site).await),
            Err(_) if site.has_all_commits_of(theirs) => None,
            Err(_) => Some(refuse(match theirs.role {
                SiteRole::Primary => {
                    "the other site runs as a primary, and has detached this one. To go on all \
                     the same, add --force"
                }
                _ if theirs.attachment != site.attachment => {
                    "the other site has gone on without this one. To go on all the same, add --force"
                }
                SiteRole::Stopped => {
                    "the other site has stopped, and may have later commits: use `ledgerline \
                     standby failover --force` there. To drop them, add --force here"
                }
                _ => {
                    "the other site has the last commits: use `ledgerline standby failover` \
                     there. To drop them, add --force here"
                }
            })),
        }
    }

    /// Waits until this site has had nothing for a while. A primary that still runs tells its witness in that time.
    async fn await_silence(&self, site: &Site, followed_at: &Signal<Instant>) -> Result<()> {
        let lag_max = site.witness.as_ref().map(|it| Duration::from_micros(it.lag_versions_max));
        let (limit, began) =
            (lag_max.map_or(SWITCHOVER_LAG_MAX, |it| it.mul_f32(1.25)), self.runtime.now());
        while self.runtime.now() - followed_at.get() < limit {
            if followed_at.get() - began > VIEW_TIMEOUT {
                return refuse(
                    "the primary does not answer this command or is unavailable, but the standby \
                     still follows it. Use `switchover`, from a machine that reaches both",
                );
            }
            self.runtime.sleep(POLL).await;
        }
        Ok(())
    }

    /// Returns whether the new primary must do without its witness.
    async fn ask_for_consent(&self, site: &Site, is_forced: bool) -> Result<bool> {
        match self.ask_witness(site, Claim::FailOver { epoch: site.epoch + 1 }).await {
            Some(Ok(())) => Ok(false),
            Some(Err(known)) if is_forced => Ok(!known.confirms(site.epoch)),
            None if is_forced => Ok(true),
            Some(Err(known)) if known.is_blank() => refuse(
                "the witness has no record of these sites, so this one may lack any number of \
                 commits. If the primary has stopped for good, add --force",
            ),
            Some(Err(_)) => refuse(
                "the witness says that the primary has gone on alone, so this site may lack any \
                 number of commits. If the primary has stopped for good, add --force",
            ),
            None => refuse(
                "the witness does not answer. If the primary has stopped for good, add --force",
            ),
        }
    }
}

/// For the primary of the standby that has the record `site`.
fn hand_over(site: &Site) -> SiteChange {
    SiteChange::HandOver { attachment: site.attachment, epoch: site.epoch }
}
