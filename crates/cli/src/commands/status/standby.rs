//! A site's role and its standby's progress, in words and in JSON.

use bytesize::ByteSize;
use ledgerline_client::admin::StandbyStatus;
use ledgerline_protocol::{Version, messages::standby::Progress, site::Site};
use serde_json::{Value, json};

const STALL: &str = "Until it follows again it commits nothing, so it cannot repair shards, or start \
    a backup or an export. If that cannot wait, have it stop following for good, with `ledgerline \
    standby detach --force` at this site";

const HANDED_OVER: &str = "It has handed over, and the other site may not have taken over. To go back, \
    use `ledgerline standby failover` at this site, which loses nothing while the other answers";

pub fn role(site: &Site) -> &'static str {
    match site {
        _ if site.is_primary() => "primary",
        _ if site.is_standby() => "standby",
        _ => "stopped",
    }
}

pub fn describe(status @ StandbyStatus { site, progress, .. }: &StandbyStatus) -> String {
    let standby = match progress {
        _ if !site.is_primary() && !site.is_standby() => {
            return "This site has stopped: it follows no primary, and takes no commits. It keeps \
                    its data until `ledgerline standby attach` makes it a standby again. If \
                    the other site has stopped too, each has failed over unknown to the other: \
                    use `ledgerline standby failover --force` at the one whose commits are to stay."
                .into();
        }
        _ if site.peer.is_none() => "was detached".into(),
        None => "does not answer".into(),
        _ if status.is_given_up => "follows, but the witness would refuse its failover, since a \
            `standby attach` or `standby detach` has not finished: run that again"
            .into(),
        Some(Progress { trouble: Some(why), lag: Some(lag), .. }) => {
            format!("is {lag:.1?} behind, and does not follow: {why}")
        }
        Some(Progress { trouble: Some(why), .. }) => format!("does not follow: {why}"),
        Some(Progress { version: None, received_bytes, .. }) => {
            format!("is being seeded, and has lately received {}", ByteSize(*received_bytes))
        }
        Some(Progress { lag: Some(lag), .. }) if status.is_ready() => {
            format!("is ready, and {} ms behind", lag.as_millis())
        }
        Some(_) => "has yet to hear from the primary".into(),
    };
    match site.is_primary() {
        true if site.began_by_failover() && site.peer.is_some() => format!(
            "This site is the primary. Its standby {standby}. Commits that wait for both sites do \
             so until the other is attached again. `ledgerline standby detach` ends them."
        ),
        false if status.is_stalled() && status.awaits_takeover() => {
            format!("This site is a standby. It {standby}. {HANDED_OVER}.")
        }
        false if status.is_stalled() => format!("This site is a standby. It {standby}. {STALL}."),
        true => format!("This site is the primary. Its standby {standby}."),
        false => format!("This site is a standby. It {standby}."),
    }
}

pub fn json(
    status @ StandbyStatus { site, progress, .. }: &StandbyStatus,
    dropped: impl IntoIterator<Item = (Version, Version)>,
) -> Value {
    let progress = progress.as_ref();
    let dropped =
        dropped.into_iter().map(|(after, before)| json!({"after": after, "before": before}));
    json!({
        "role": role(site),
        "ready": status.is_ready(),
        "lag_seconds": progress.and_then(|it| it.lag).map(|lag| lag.as_secs_f64()),
        "replicated_version": progress.and_then(|it| it.version),
        "received_bytes": progress.map(|it| it.received_bytes),
        "trouble": progress.and_then(|it| it.trouble.as_ref()),
        "epoch": site.epoch,
        "other_site": site.peer.as_ref().map(|peer| &peer.seeds),
        "witness": site.witness.as_ref().map(|witness| &witness.cluster.seeds),
        "max_lag_seconds": site.witness.as_ref().map(|it| it.lag_versions_max as f64 / 1e6),
        "dropped": Value::from_iter(dropped),
    })
}
