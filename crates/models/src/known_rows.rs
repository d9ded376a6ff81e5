//! The rows that come with a turn, with the shipped rules for proxy and sequencer.
//!
//! A batch grows by any transaction, in its last payload or in a new one, and the resolvers may
//! have aborted any of them. None has write conflict ranges, which the rules must not need.

use ledgerline_protocol::{
    ConflictRange, ConflictRanges, GenerationId, Mutation, MutationKind, Mutations,
    MutationsBuilder, Value, atomic,
    messages::{log::PayloadId, sequencer::Order},
};
use ledgerline_server::modelled::known_rows::{Member, of_batch, of_payload};
use stateright::{Model, Property};

use super::Checkable;

const TRUE: &str = "a known row is what storage has at its batch's version";
const TRANSACTIONS_MAX: usize = 3;
/// The stamp of the model's batch, so that a versionstamped key can fall on it.
const KEY: &[u8] = b"k0123456789";

struct Batch {
    flaw: Option<Flaw>,
}

#[derive(Clone, Copy, PartialEq)]
enum Flaw {
    AbortedHolderCounts,
    IgnoresLaterTransactions,
    IgnoresLaterPayloads,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
enum Write {
    Set,
    SetAndAdd,
    Add,
    ClearRange,
    StampedKey,
    Elsewhere,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
struct Transaction {
    write: Write,
    holds_turn: bool,
    is_aborted: bool,
    begins_payload: bool,
}

fn mutations(index: usize, write: Write) -> Mutations {
    use MutationKind::{Add, ClearRange, Set, SetVersionstampedKey};
    let (value, mut all) = ([10 * (index as u8 + 1)], MutationsBuilder::default());
    let mut push = |kind, key: &[u8], operand: &[u8]| all.push(Mutation::new(kind, key, operand));
    match write {
        Write::Set => push(Set, KEY, &value),
        Write::SetAndAdd => [Set, Add].into_iter().for_each(|kind| push(kind, KEY, &value)),
        Write::Add => push(Add, KEY, &value),
        Write::ClearRange => push(ClearRange, b"a", b"z"),
        Write::StampedKey => push(SetVersionstampedKey, b"k----------\x01\0\0\0", &value),
        Write::Elsewhere => push(Set, b"other", &value),
    }
    all.finish()
}

/// The value of [`KEY`] after the batch.
fn stored(batch: &[Transaction]) -> Option<Value> {
    let mut value = None;
    for (index, transaction) in batch.iter().enumerate().filter(|(_, it)| !it.is_aborted) {
        for Mutation { kind, key, operand } in mutations(index, transaction.write).iter() {
            value = match kind {
                _ if key == b"other" => value,
                MutationKind::ClearRange => None,
                MutationKind::Add => atomic::apply(kind, value.as_deref(), operand),
                _ => Some(operand.to_vec()),
            };
        }
    }
    value.map(Value::from)
}

impl Batch {
    fn known(&self, batch: &[Transaction]) -> Option<Value> {
        let reads: ConflictRanges = [ConflictRange::Key(KEY)].into_iter().collect();
        let all = Vec::from_iter((0..).zip(batch).map(|(at, it)| (*it, mutations(at, it.write))));
        let (mut orders, mut first_index) = (Vec::new(), 0);
        for payload in all.chunk_by(|_, (next, _)| !next.begins_payload) {
            let holder = payload.iter().rposition(|(it, _)| it.holds_turn);
            let seen = match holder {
                Some(at) if self.flaw == Some(Flaw::IgnoresLaterTransactions) => &payload[..=at],
                _ => payload,
            };
            let members = seen.iter().map(|(it, mutations)| Member {
                holds_turn: it.holds_turn,
                reads: &reads,
                mutations,
            });
            let order = Order {
                generation: GenerationId { ordinal: 1, attempt: 0 },
                payload: PayloadId { proxy: orders.len(), sequence: 0 },
                settled_below: 0,
                team: 0,
                transactions: payload.len() as u16,
                bytes: 0,
                is_urgent: holder.is_some(),
                holder_writes: of_payload(members),
                is_chunked: false,
                deadline: None,
                shares: Vec::new(),
            };
            orders.push((order, first_index));
            first_index += payload.len() as u16;
        }
        if self.flaw == Some(Flaw::IgnoresLaterPayloads) {
            orders.retain(|(order, _)| order.holder_writes.is_some());
        }
        let is_aborted = |index| {
            batch[usize::from(index)].is_aborted && self.flaw != Some(Flaw::AbortedHolderCounts)
        };
        let rows = of_batch(orders.iter().map(|(order, first)| (order, *first)), is_aborted)?;
        rows.into_iter().find(|(key, _)| key == KEY).map(|(_, value)| value)
    }
}

impl Checkable for Batch {}

impl Model for Batch {
    type State = Vec<Transaction>;
    type Action = Transaction;

    fn init_states(&self) -> Vec<Self::State> {
        vec![Vec::new()]
    }

    fn actions(&self, _: &Self::State, actions: &mut Vec<Transaction>) {
        use Write::{Add, ClearRange, Elsewhere, Set, SetAndAdd, StampedKey};
        for write in [Set, SetAndAdd, Add, ClearRange, StampedKey, Elsewhere] {
            actions.extend((0..8).map(|bits| Transaction {
                write,
                holds_turn: bits & 1 != 0,
                is_aborted: bits & 2 != 0,
                begins_payload: bits & 4 != 0,
            }));
        }
    }

    fn next_state(&self, batch: &Self::State, next: Transaction) -> Option<Self::State> {
        (batch.len() < TRANSACTIONS_MAX).then(|| [&batch[..], &[next]].concat())
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(TRUE, |model: &Self, batch: &Vec<_>| {
                model.known(batch).is_none_or(|known| Some(known) == stored(batch))
            }),
            Property::sometimes(
                "a row is known though others follow",
                |model: &Self, batch: &Vec<Transaction>| {
                    batch.last().is_some_and(|last| !last.holds_turn)
                        && model.known(batch).is_some()
                },
            ),
        ]
    }
}

#[test]
fn a_known_row_is_the_stored_one() {
    Batch { flaw: None }.assert_safe();
}

#[test]
fn its_transaction_must_commit_and_be_the_last_to_touch_it() {
    for flaw in
        [Flaw::AbortedHolderCounts, Flaw::IgnoresLaterTransactions, Flaw::IgnoresLaterPayloads]
    {
        Batch { flaw: Some(flaw) }.assert_breaks(TRUE);
    }
}
