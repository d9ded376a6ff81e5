use super::{Flaw, ONE_HISTORY, Register};
use crate::Checkable;

/// In miniature, three coordinators survive one bad disk.
fn three() -> Register {
    Register {
        members: 3,
        miniature: true,
        terms: 2,
        restarts: 1,
        bad_disks: 1,
        ..Register::default()
    }
}

/// Five survive two.
fn five() -> Register {
    Register { members: 5, incumbent: true, restarts: 2, bad_disks: 2, ..three() }
}

fn replacement() -> Register {
    Register { terms: 3, incumbent: true, replacement: true, ..three() }
}

#[test]
fn three_coordinators_with_stragglers_and_a_bad_disk() {
    Register { stragglers: true, slow_catch_up: true, incumbent: true, ..three() }.assert_safe();
}

#[test]
fn three_coordinators_with_three_restarts_and_a_bad_disk() {
    Register { restarts: 3, slow_catch_up: true, ..three() }.assert_safe();
}

#[test]
fn three_controllers_race() {
    Register { terms: 3, ..three() }.assert_safe();
}

#[test]
fn three_coordinators_with_a_power_cut_and_a_bad_disk() {
    Register { power_cut: true, slow_catch_up: true, ..three() }.assert_safe();
}

#[test]
fn five_coordinators_with_a_power_cut_and_two_bad_disks() {
    Register { power_cut: true, ..five() }.assert_safe();
}

fn a_disk_moves() -> Register {
    Register { moves: 1, power_cut: true, slow_catch_up: true, incumbent: true, ..three() }
}

#[test]
fn three_coordinators_with_a_power_cut_a_bad_disk_and_one_that_moves_or_is_copied() {
    a_disk_moves().assert_safe();
}

#[test]
fn five_coordinators_with_a_power_cut_and_two_disks_that_move_or_are_copied() {
    Register { moves: 2, power_cut: true, restarts: 0, bad_disks: 0, ..five() }.assert_safe();
}

#[test]
fn a_moved_disk_answers_only_for_its_own_member() {
    assert_needed(Flaw::MovedDiskIsAnyMember, a_disk_moves());
}

#[test]
fn a_node_at_two_addresses_may_answer_only_at_its_own() {
    let stale_name = Register { stale_name: true, ..three() };
    stale_name.assert_safe();
    assert_needed(Flaw::VotesAtAnyAddress, stale_name);
    assert_needed(Flaw::WitnessAtAnyAddress, stale_name);
}

#[test]
fn the_coordinators_change() {
    replacement().assert_safe();
}

#[test]
fn the_survivors_of_four_go_on_once_two_are_declared_lost() {
    Register {
        members: 4,
        miniature: false,
        two_lost: true,
        bad_disks: 0,
        slow_catch_up: true,
        ..three()
    }
    .assert_safe();
}

/// The fourth may have missed the newest cluster state.
fn three_of_four_come_back_empty() -> Register {
    let four = Register { members: 4, miniature: false, incumbent: true, ..three() };
    Register { restarts: 3, bad_disks: 3, only_empty_disks: true, power_cut: true, ..four }
}

#[test]
fn three_empty_disks_may_stop_the_coordinators_but_never_roll_them_back() {
    three_of_four_come_back_empty().assert_safe();
}

fn assert_needed(flaw: Flaw, model: Register) {
    Register { flaw: Some(flaw), ..model }.assert_breaks(ONE_HISTORY);
}

#[test]
fn a_restarted_coordinator_must_catch_up() {
    assert_needed(Flaw::NoCatchUp, three());
}

#[test]
fn all_must_answer_when_too_few_are_caught_up() {
    assert_needed(Flaw::CatchUpFromAnyone, five());
}

#[test]
fn an_empty_disk_is_no_witness() {
    assert_needed(Flaw::BlanksAreWitnesses, three_of_four_come_back_empty());
}

#[test]
fn an_empty_disk_must_be_remembered_over_a_restart() {
    assert_needed(Flaw::BlankUntilRestart, three_of_four_come_back_empty());
}

#[test]
fn promises_must_be_asked_for_twice() {
    assert_needed(Flaw::PromisesAskedOnce, three());
}

#[test]
fn accepts_must_be_asked_for_twice() {
    assert_needed(Flaw::AcceptsAskedOnce, three());
}

#[test]
fn a_proposal_must_be_chosen_before_it_is_used() {
    assert_needed(
        Flaw::ActsOnUnchosen,
        Register { terms: 3, restarts: 0, bad_disks: 0, ..three() },
    );
}

#[test]
fn an_unfinished_change_of_coordinators_must_keep_its_revision() {
    assert_needed(
        Flaw::RenumbersUnfinished,
        Register { restarts: 0, bad_disks: 0, ..replacement() },
    );
}

#[test]
fn only_the_appointed_boot_may_vote_at_once() {
    assert_needed(Flaw::AnyBootIsAppointed, three());
}

#[test]
fn three_coordinators_survive_two_bad_disks_only_if_all_three_must_vote() {
    let two_of_three = Register { restarts: 2, bad_disks: 2, ..three() };
    two_of_three.assert_breaks(ONE_HISTORY);
    Register { miniature: false, ..two_of_three }.assert_safe();
}
