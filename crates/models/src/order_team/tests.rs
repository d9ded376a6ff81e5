use stateright::Checker;

use super::{BATCH_TEAM, FRESH_READS, Flaw, NEVER_TAKEN_BACK, ORDER_TEAM, OrderTeam, THREE_COPIES};
use crate::{Checkable, is_full};

/// One batch of one payload and a recovery, with no faults. The logs of `team` each go their own way.
fn calm(team: usize) -> OrderTeam {
    OrderTeam { batches: &[0b1], in_step: Some(1 - team), recovery: true, ..OrderTeam::default() }
}

fn bad_disks(team: usize) -> OrderTeam {
    OrderTeam { restarts: true, bad_disks: 2, ..calm(team) }
}

fn slow_sync(team: usize) -> OrderTeam {
    OrderTeam { slow_sync: true, ..bad_disks(team) }
}

fn filing(team: usize) -> OrderTeam {
    OrderTeam { filing: true, ..bad_disks(team) }
}

fn bad_blocks(team: usize) -> OrderTeam {
    OrderTeam { batches: &[0, 0], restarts: true, bad_blocks: true, ..calm(team) }
}

fn two_payloads() -> OrderTeam {
    OrderTeam { batches: &[0b11], ..bad_disks(BATCH_TEAM) }
}

fn reader() -> OrderTeam {
    OrderTeam { batches: &[0, 0], reader: true, ..calm(ORDER_TEAM) }
}

#[test]
fn slow_syncs_with_two_bad_disks() {
    slow_sync(BATCH_TEAM).assert_safe();
    slow_sync(ORDER_TEAM).assert_safe();
}

#[test]
fn filing_with_two_bad_disks() {
    filing(BATCH_TEAM).assert_safe();
    filing(ORDER_TEAM).assert_safe();
}

#[test]
fn two_payloads_in_a_batch_with_two_bad_disks() {
    two_payloads().assert_safe();
}

#[test]
fn cuts_out_of_order_with_restarts() {
    let bad_disks = if is_full() { 2 } else { 0 };
    OrderTeam { batches: &[0, 0], restarts: true, bad_disks, ..calm(ORDER_TEAM) }.assert_safe();
}

#[test]
fn a_payload_is_ordered_in_parts() {
    OrderTeam { batches: &[0b1, 0b1], filing: true, ..calm(BATCH_TEAM) }.assert_safe();
    OrderTeam { batches: &[0b1, 0b1], ..filing(BATCH_TEAM) }.at_random().assert_properties();
}

#[test]
fn bad_blocks_that_come_and_go_never_shorten_the_history() {
    bad_blocks(ORDER_TEAM).assert_safe();
    OrderTeam { batches: &[0b10], ..bad_blocks(BATCH_TEAM) }.assert_safe();
}

#[test]
fn read_versions_beside_a_recovery() {
    reader().assert_safe();
    OrderTeam { recovery: false, filing: true, ..reader() }.assert_safe();
}

#[test]
fn both_teams_go_their_own_ways() {
    OrderTeam { in_step: None, ..calm(BATCH_TEAM) }.assert_safe();
    OrderTeam { in_step: None, ..bad_disks(BATCH_TEAM) }.at_random().assert_properties();
}

#[test]
fn random_histories_find_a_commit_that_is_taken_back() {
    let model = OrderTeam { in_step: None, flaw: Some(Flaw::HoldersDiffer), ..two_payloads() };
    assert!(model.at_random().discovery(NEVER_TAKEN_BACK).is_some());
}

fn assert_needed(flaw: Flaw, model: OrderTeam, promise: &'static str) {
    OrderTeam { flaw: Some(flaw), ..model }.assert_breaks(promise);
}

#[test]
fn a_holder_has_synced() {
    for team in [BATCH_TEAM, ORDER_TEAM] {
        let model = OrderTeam { bad_disks: 0, ..slow_sync(team) };
        assert_needed(Flaw::HolderHasNotSynced, model, NEVER_TAKEN_BACK);
    }
}

#[test]
fn the_same_three_hold_all_payloads_of_a_batch() {
    assert_needed(
        Flaw::HoldersDiffer,
        OrderTeam { restarts: false, ..two_payloads() },
        NEVER_TAKEN_BACK,
    );
}

#[test]
fn a_cut_commits_on_three_order_logs() {
    assert_needed(Flaw::TwoLogsCommit, calm(ORDER_TEAM), NEVER_TAKEN_BACK);
}

#[test]
fn the_tail_begins_at_the_filed_mark() {
    assert_needed(Flaw::TailBeginsAtWatermark, filing(BATCH_TEAM), THREE_COPIES);
}

#[test]
fn parts_are_kept_until_their_batch_is_filed() {
    assert_needed(Flaw::SettledPayloadDropped, filing(BATCH_TEAM), NEVER_TAKEN_BACK);
    assert_needed(Flaw::CommittedCutDropped, filing(ORDER_TEAM), NEVER_TAKEN_BACK);
}

#[test]
fn a_recovery_seals_again_with_the_decisions() {
    assert_needed(Flaw::OneSeal, calm(BATCH_TEAM), NEVER_TAKEN_BACK);
}

#[test]
fn each_seal_waits_for_bad_blocks() {
    let model = OrderTeam { batches: &[0b10], ..bad_blocks(BATCH_TEAM) };
    assert_needed(Flaw::BadBlocksAreTheEnd, model, NEVER_TAKEN_BACK);
    assert_needed(Flaw::BadBlocksCheckedLast, bad_blocks(ORDER_TEAM), NEVER_TAKEN_BACK);
}

#[test]
fn a_read_version_is_the_median_of_the_last_cuts() {
    assert_needed(Flaw::LeastMark, reader(), FRESH_READS);
    assert_needed(Flaw::GaplessMark, reader(), FRESH_READS);
}

#[test]
fn a_read_version_is_given_out_only_once_it_is_committed() {
    assert_needed(Flaw::UncommittedReadVersion, reader(), NEVER_TAKEN_BACK);
}
