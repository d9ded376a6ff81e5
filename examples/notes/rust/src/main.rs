//! Saves and lists the notes of `../notes.py`. See docs/applications.md.

use std::time::Duration;

use anyhow::{Result, bail, ensure};
use bytes::Bytes;
use futures::future::try_join_all;
use ledgerline_client::{Database, Transaction};
use ledgerline_layers::{
    jobs::JobQueue,
    records::*,
    tuple::{pack, unpack},
};

const QUOTA_BYTES: i64 = 100;
const PAGE_NOTES: usize = 2;
const BY_TITLE: IndexId = 0;
const BY_USER: IndexId = 1;

struct Note {
    user: String,
    title: String,
    body: String,
    words: Option<u64>,
}

impl Record for Note {
    const INDEX_VERSIONS: &[(IndexId, IndexVersion)] = &[(BY_TITLE, 1), (BY_USER, 1)];
    const UNIQUE_INDEXES: &[IndexId] = &[BY_TITLE];
    const AGGREGATE_INDEXES: &[IndexId] = &[BY_USER];

    fn encode(&self) -> Vec<u8> {
        pack(&(&self.user, &self.title, &self.body, self.words))
    }

    fn decode(bytes: Bytes) -> Option<Self> {
        let (user, title, body, words) = unpack(&bytes).ok()?;
        Some(Self { user, title, body, words })
    }

    fn index(&self, entries: &mut IndexEntries<'_>) {
        entries.add(BY_TITLE, (&self.user, &self.title));
        entries.add_amount(BY_USER, &self.user, self.body.len() as i64);
    }
}

struct Service {
    notes: RecordStore<Note>,
    jobs: JobQueue,
}

impl Service {
    async fn save(&self, tx: Transaction, id: RecordId, note: &Note) -> Result<()> {
        self.notes.save(&tx, id, note).await?;
        let used = self.notes.total(&tx, BY_USER, &note.user).await?.sum;
        ensure!(used <= QUOTA_BYTES, "{} has room for only {QUOTA_BYTES} bytes", note.user);
        self.jobs.push(&tx, &pack(&(id,)), Duration::ZERO);
        Ok(())
    }

    async fn page(
        &self,
        tx: Transaction,
        user: &str,
        after: Option<&Continuation>,
    ) -> Result<Page<Note>> {
        let scan = self.notes.index_prefix(BY_TITLE, (user,)).limit(PAGE_NOTES);
        let Page { items, next } = self.notes.page::<(String, String)>(&tx, scan, after).await?;
        let slots = try_join_all(items.iter().map(|&(_, id)| self.notes.load(&tx, id))).await?;
        Ok(Page { items: slots.into_iter().filter_map(|slot| slot.record).collect(), next })
    }
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let db = Database::open(std::env::var("LEDGERLINE_CLUSTER")?)?;
    let service = Service {
        notes: RecordStore::new("notes".into()),
        jobs: JobQueue::new(&db, "word counts".into()),
    };
    let arguments = Vec::from_iter(std::env::args().skip(1));
    match Vec::from_iter(arguments.iter().map(String::as_str))[..] {
        ["save", id, user, title, body] => {
            let note =
                Note { user: user.into(), title: title.into(), body: body.into(), words: None };
            let id = id.parse()?;
            db.try_run(|tx| service.save(tx, id, &note)).await?;
        }
        ["list", user, ref after @ ..] => {
            let after = after.first().map(|it| it.parse()).transpose()?;
            let page = db.try_run(|tx| service.page(tx, user, after.as_ref())).await?;
            for Note { title, body, words, .. } in page.items {
                let words = words.map(|it| format!(" ({it} words)")).unwrap_or_default();
                println!("{title}: {body}{words}");
            }
            page.next.iter().for_each(|next| println!("more after {next}"));
        }
        _ => bail!("the commands are `save ID USER TITLE BODY` and `list USER [AFTER]`"),
    }
    Ok(())
}
