use super::{BranchKind::*, Relation::*, *};
use crate::BatchNumber;

const BRANCH_POINT: BatchId = BatchId { number: BatchNumber(7), version: Version(700) };

fn root() -> Founding {
    Founding::bare(FoundingId(1))
}

/// A child that has not begun. Siblings need different revisions.
fn planned(parent: &Founding, revision: u64, kind: BranchKind, over: &[&Founding]) -> Founding {
    let coordinators = Coordinators::new(0, []);
    parent.child(&coordinators, revision, kind, over.iter().map(|it| it.id).collect())
}

fn begun(parent: &Founding, revision: u64, kind: BranchKind, over: &[&Founding]) -> Founding {
    let mut child = planned(parent, revision, kind, over);
    child.begin(BRANCH_POINT);
    child
}

#[track_caller]
fn check(one: &Founding, other: &Founding, expected: (Relation, Relation)) {
    assert_eq!((one.compare(other), other.compare(one)), expected);
}

#[test]
fn a_forced_recovery_supersedes_its_ancestors() {
    let child = begun(&root(), 1, Replacing, &[]);
    check(&child, &child, (Same, Same));
    check(&child, &Founding::bare(FoundingId(2)), (Unrelated, Unrelated));
    check(&planned(&root(), 1, Replacing, &[]), &root(), (Superseded, Successor));
    for kind in [Replacing, Beside] {
        check(&begun(&child, 2, kind, &[]), &root(), (Superseded, Successor));
    }
}

#[test]
fn a_clone_and_its_original_never_stop_each_other() {
    for kind in [Beside, ReadOut] {
        let clone = begun(&root(), 1, kind, &[]);
        for clone in [&clone, &begun(&clone, 2, Replacing, &[])] {
            check(clone, &root(), (Ancestor, Unrelated));
            check(clone, &begun(&root(), 3, Replacing, &[]), (Unrelated, Unrelated));
        }
    }
}

#[test]
fn two_that_replace_one_parent_are_rivals_once_both_have_begun() {
    let [one, other] = [1, 2].map(|revision| begun(&root(), revision, Replacing, &[]));
    check(&one, &other, (Rival, Rival));
    check(&planned(&one, 3, Replacing, &[]), &other, (Rival, Rival));
    let [abandoned, repeated] = [4, 5].map(|revision| planned(&root(), revision, Replacing, &[]));
    check(&one, &abandoned, (Superseded, Successor));
    check(&repeated, &abandoned, (Unrelated, Unrelated));
}

#[test]
fn an_operator_can_choose_and_choose_again() {
    let forced = begun(&root(), 1, Replacing, &[]);
    let taken_back = planned(&root(), 2, Replacing, &[&forced]);
    check(&taken_back, &forced, (Superseded, Successor));
    check(&planned(&forced, 3, Replacing, &[&taken_back]), &taken_back, (Superseded, Successor));
    let unseen = begun(&forced, 4, Replacing, &[]);
    check(&begun(&root(), 2, Replacing, &[&forced]), &unseen, (Rival, Rival));
}

#[test]
fn a_store_is_of_an_ancestor_only_up_to_the_branch_point() {
    let (kept, dropped, id) = (BRANCH_POINT.version, BRANCH_POINT.version.plus(1), root().id);
    assert_eq!(planned(&root(), 1, Replacing, &[]).compare_at(id, kept), None);
    for (kind, beyond) in [(Replacing, Superseded), (Beside, Unrelated)] {
        let child = begun(&root(), 1, kind, &[]);
        let mut grandchild = planned(&child, 2, Replacing, &[]);
        grandchild.begin(BatchId { number: BatchNumber(9), version: Version(900) });
        assert_eq!(child.compare_at(child.id, dropped), Some(Same));
        assert_eq!(child.compare_at(grandchild.id, kept), Some(Unrelated));
        assert_eq!(grandchild.compare_at(child.id, dropped), Some(Ancestor));
        for founding in [child, grandchild] {
            assert_eq!(founding.compare_at(id, kept), Some(Ancestor));
            assert_eq!(founding.compare_at(id, dropped), Some(beyond));
        }
    }
}

/// Over every tree of four branches: no two foundings supersede each other, rivalry is mutual, and
/// two that have begun in the root's place never both serve.
#[test]
fn both_sides_agree_in_every_small_tree() {
    fn grow(tree: &mut Vec<Founding>) {
        let newest = tree.last().unwrap();
        for other in &*tree {
            let pair = (newest.compare(other), other.compare(newest));
            let agreed = [(Same, Same), (Superseded, Successor), (Successor, Superseded)];
            let peaceful = [(Ancestor, Unrelated), (Unrelated, Unrelated)];
            assert!(agreed.contains(&pair) || peaceful.contains(&pair) || pair == (Rival, Rival));
            let is_in_place =
                |it: &Founding| it.has_begun() && it.branches.iter().all(|it| it.kind == Replacing);
            assert!(!(is_in_place(newest) && is_in_place(other) && peaceful.contains(&pair)));
        }
        if tree.len() == 5 {
            return;
        }
        for (parent, kind) in (0..tree.len()).flat_map(|it| [(it, Replacing), (it, Beside)]) {
            let parent = tree[parent].clone();
            let others = tree.iter().filter(|it| parent.path().all(|id| id != it.id));
            let others = Vec::from_iter(others.cloned());
            for over in [Vec::new(), others.iter().collect()] {
                for make in [planned, begun] {
                    tree.push(make(&parent, tree.len() as u64, kind, &over));
                    grow(tree);
                    tree.pop();
                }
            }
        }
    }
    grow(&mut vec![root()]);
}

#[test]
fn what_was_heard_in_more_detail_is_not_forgotten() {
    let [one, other] = [1, 2].map(|revision| begun(&root(), revision, Replacing, &[]));
    let mut heard = Heard::default();
    [&one, &planned(&root(), 2, Replacing, &[])].into_iter().for_each(|it| heard.add(it));
    assert_eq!(heard.standing(one.id).why_stopped(), None);
    assert!(heard.standing(root().id).why_stopped().unwrap().contains("superseded"));
    for founding in [other.clone(), planned(&root(), 2, Replacing, &[]), Founding::bare(other.id)] {
        heard.add(&founding);
        assert!(heard.standing(one.id).why_stopped().unwrap().contains("choose one"));
    }
    assert!(heard.standing(root().id).why_stopped().unwrap().contains("choose one"));
}
