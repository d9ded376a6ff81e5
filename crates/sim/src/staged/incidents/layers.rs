//! The layers on the real client: the cases that also run in memory, and the client's options.

#[path = "../../../../layers/tests/layers/cases.rs"]
mod cases;

use cases::{Text, Texts, queue_with};
use ledgerline_client::{Database, Error, Options, Transaction};

use super::{application, stage};
use crate::scenario::Scenario;

fn run(case: impl AsyncFnOnce(Database) + 'static) {
    stage(Scenario::calm(3), async |cluster, _| case(application(cluster)).await);
}

/// Transactions with each option, or kind of handle, that hides writes or leaves out conflicts.
const ODD_TRANSACTIONS: [fn(&Database) -> Transaction; 5] = [
    |it| it.with_options(Options { read_your_writes: false, ..*it.options() }).begin(),
    |it| it.with_options(Options { bypass_unreadable: true, ..*it.options() }).begin(),
    |it| {
        it.with_options(Options { snapshot_read_your_writes: false, ..*it.options() })
            .begin()
            .snapshot()
    },
    |it| it.begin().snapshot(),
    |it| it.begin().without_write_conflicts(),
];

#[test]
fn no_option_lets_a_stale_index_entry_be_committed() {
    run(async |database| {
        let [first, second] = ["kept first", "kept second"].map(|text| Text(text.into()));
        for begin in ODD_TRANSACTIONS {
            let texts = Texts::with(&database, &["kept old"]).await;
            let (this, rival) = (begin(&database), begin(&database));
            texts.1.save(&this, 0, &first).await.unwrap();
            texts.1.save(&this, 0, &second).await.unwrap_err();
            texts.1.save(&rival, 0, &second).await.unwrap();
            this.commit().await.unwrap();
            assert!(matches!(rival.commit().await, Err(Error::Conflict(_))));
            texts.audit().await.unwrap();

            let (this, rival) = (begin(&database), begin(&database));
            texts.1.save(&rival, 1, &second).await.unwrap();
            texts.1.destroy(&this);
            texts.1.save(&this, 0, &second).await.unwrap();
            this.commit().await.unwrap();
            assert!(matches!(rival.commit().await, Err(Error::Conflict(_))));
            assert_eq!(texts.audit().await.unwrap(), 1);
        }
    });
}

#[test]
fn no_option_lets_an_item_be_taken_twice() {
    run(async |database| {
        for begin in ODD_TRANSACTIONS {
            let queue = queue_with(&database, &[b"ab"]).await;
            let (this, rival) = (begin(&database), begin(&database));
            queue.push(&this, [b"c".to_vec()]);
            assert_eq!(queue.pop(&this).await.unwrap().unwrap(), "a");
            assert_eq!(queue.pop(&this).await.unwrap().unwrap(), "b");
            assert_eq!(queue.pop(&this).await.ok().flatten(), None);
            assert_eq!(queue.pop(&rival).await.unwrap().unwrap(), "a");
            this.commit().await.unwrap();
            assert!(matches!(rival.commit().await, Err(Error::Conflict(_))));

            let last = database.begin();
            assert_eq!(queue.pop(&last).await.unwrap().unwrap(), "c");
            last.commit().await.unwrap();
        }
    });
}

#[test]
fn a_transaction_that_uses_the_layers_can_move_between_threads() {
    fn sendable<F: Future + Send>(future: F) -> F {
        future
    }
    run(async |database| {
        let (Texts(_, texts), queue) =
            (Texts::with(&database, &["a"]).await, queue_with(&database, &[]).await);
        let (tx, text) = (database.begin(), Text("b".into()));
        let work = async {
            texts.reindex(&tx, None, 10).await?;
            texts.delete(&tx, 0).await?;
            texts.save(&tx, 1, &text).await?;
            queue.pop(&tx).await
        };
        sendable(work).await.unwrap();
    });
}
