use super::{DURABLE, FRESH_READS, Flaw, Generations, NEVER_TAKEN_BACK, NO_MISSED_CONFLICT};
use crate::{Checkable, is_full};

/// One team of four, one batch and one recovery, with no faults.
fn calm() -> Generations {
    Generations {
        teams: 1,
        team_size: 4,
        batches: [1, 0, 0],
        controllers: 1,
        ..Generations::default()
    }
}

fn bad_disks() -> Generations {
    Generations { restarts: true, bad_disks: 2, old_disks: true, ..calm() }
}

fn two_controllers() -> Generations {
    Generations { batches: [1, 1, 0], controllers: 2, ..calm() }
}

fn reader() -> Generations {
    Generations { batches: [1, 1, 0], reader: true, ..calm() }
}

fn three_empty_disks() -> Generations {
    Generations { bad_disks: 3, old_disks: false, ..bad_disks() }
}

fn assert_safe(model: Generations) {
    Generations { team_size: 3, ..model }.assert_safe();
    model.assert_safe();
}

/// For models whose states are so many with teams of four that only the full check visits them.
fn assert_large_model_safe(model: Generations) {
    Generations { team_size: 3, ..model }.assert_safe();
    if is_full() {
        model.assert_safe();
    }
}

#[test]
fn slow_syncs_out_of_order_with_two_bad_disks() {
    assert_safe(Generations { batches: [2, 0, 0], slow_sync: true, ..bad_disks() });
}

#[test]
fn two_controllers_race_or_follow_with_two_bad_disks() {
    assert_large_model_safe(Generations { batches: [1, 1, 0], controllers: 2, ..bad_disks() });
    two_controllers().assert_safe();
}

#[test]
fn two_teams_with_a_bad_disk() {
    assert_large_model_safe(Generations {
        teams: 2,
        batches: [2, 0, 0],
        bad_disks: 1,
        ..bad_disks()
    });
    Generations { teams: 2, batches: [2, 0, 0], ..calm() }.assert_safe();
}

#[test]
fn read_versions_with_two_bad_disks() {
    assert_large_model_safe(Generations { batches: [1, 1, 0], reader: true, ..bad_disks() });
    Generations { batches: [1, 1, 0], reader: true, old_disks: false, bad_disks: 1, ..bad_disks() }
        .assert_safe();
}

#[test]
fn read_versions_with_two_teams() {
    assert_safe(Generations { teams: 2, batches: [2, 1, 0], ..reader() });
}

#[test]
fn three_empty_disks_stop_the_cluster_and_never_shorten_its_history() {
    assert_safe(three_empty_disks());
}

fn assert_needed(flaw: Flaw, model: Generations, promise: &'static str) {
    assert_needed_with_four(flaw, model, promise);
    Generations { flaw: Some(flaw), team_size: 3, ..model }.assert_breaks(promise);
}

/// For flaws that do no harm in a team of three.
fn assert_needed_with_four(flaw: Flaw, model: Generations, promise: &'static str) {
    Generations { flaw: Some(flaw), ..model }.assert_breaks(promise);
}

#[test]
fn a_read_version_must_be_confirmed_by_three_logs() {
    assert_needed(Flaw::NoConfirmation, reader(), FRESH_READS);
    assert_needed(Flaw::TwoLogsConfirm, reader(), FRESH_READS);
}

#[test]
fn a_reader_must_not_join_a_round_under_way() {
    assert_needed(Flaw::JoinsRoundUnderWay, reader(), FRESH_READS);
}

#[test]
fn a_cached_watermark_will_not_do() {
    assert_needed(Flaw::CachedWatermark, reader(), FRESH_READS);
}

#[test]
fn a_generation_must_wait_until_it_is_chosen() {
    assert_needed(Flaw::StartsUnchosen, two_controllers(), NEVER_TAKEN_BACK);
}

#[test]
fn racing_attempts_must_have_different_ids() {
    assert_needed(Flaw::IdIsOnlyOrdinal, two_controllers(), DURABLE);
}

#[test]
fn a_role_must_end_with_its_boot() {
    assert_needed(Flaw::RoleOutlivesBoot, reader(), FRESH_READS);
}

#[test]
fn a_seal_must_cover_what_will_still_be_acknowledged() {
    assert_needed(
        Flaw::SealOmitsUnsynced,
        Generations { slow_sync: true, ..calm() },
        NEVER_TAKEN_BACK,
    );
}

#[test]
fn a_restart_must_seal() {
    let restarts = Generations { restarts: true, ..calm() };
    assert_needed(Flaw::RestartDoesNotSeal, restarts, NEVER_TAKEN_BACK);
}

#[test]
fn a_restarted_log_alone_is_no_witness() {
    assert_needed(Flaw::RestartedLogIsWitness, bad_disks(), NEVER_TAKEN_BACK);
}

#[test]
fn three_blank_logs_are_no_witness() {
    assert_needed(Flaw::BlankTeamIsWitness, three_empty_disks(), NEVER_TAKEN_BACK);
}

#[test]
fn the_tail_must_have_three_copies() {
    assert_needed(Flaw::TailHasOneCopy, bad_disks(), DURABLE);
}

#[test]
fn the_new_watermark_must_start_at_the_end() {
    assert_needed(Flaw::WatermarkStartsBeforeTail, reader(), FRESH_READS);
}

#[test]
fn the_new_resolvers_history_must_start_at_the_end() {
    assert_needed(Flaw::HistoryStartsBeforeTail, calm(), NO_MISSED_CONFLICT);
}

#[test]
fn a_commit_must_wait_for_three_logs() {
    assert_needed(Flaw::TwoLogsCommit, calm(), NEVER_TAKEN_BACK);
}

#[test]
fn one_log_of_four_is_no_witness() {
    assert_needed_with_four(Flaw::OneLogIsWitness, calm(), NEVER_TAKEN_BACK);
}
