//! Transactions that read a snapshot, or an old version that may be one.

use std::sync::Arc;

use futures::FutureExt;

use super::{Transaction, attempt::Attempt};
use crate::{
    Error, Version,
    cluster::ReadVersion,
    snapshot::{Opening, Source},
};

impl Transaction {
    /// Another transaction, which reads `at` this one's version, and its snapshot if it has one. A read that fails
    /// there does not spoil this one.
    #[doc(hidden)]
    pub fn beside(&self, at: Version) -> Self {
        let reader = Self::new(self.connection().clone(), self.options());
        let source = self.state().attempt.source.clone();
        reader.state().attempt.stay_at(source);
        reader.set_read_version(at);
        reader
    }

    pub(crate) fn read_at(&self, opening: Opening) {
        self.change(|attempt, _| match attempt.source.as_deref() {
            Some(Source::Snapshot(_)) => Ok(()),
            _ if attempt.read_version.is_some() => Err(Error::ReadVersionAlreadySet),
            _ => {
                attempt.stay_at(Some(Arc::new(Source::Snapshot(opening))));
                Ok(())
            }
        });
    }
}

impl Attempt {
    /// Takes over the `source` of the attempt before, if that was told to read a snapshot.
    pub fn stay_at(&mut self, source: Option<Arc<Source>>) {
        let Some(Source::Snapshot(opening)) = source.as_deref() else { return };
        self.read_version = Some(match (opening.peek(), opening.clone()) {
            (Some(Ok(opened)), _) => ReadVersion::Given(opened.copies.record.id.version),
            (_, opening) => {
                ReadVersion::later(async { Ok(opening.await?.copies.record.id.version) })
            }
        });
        self.source = source;
    }

    /// Says whether the attempt was told to read a snapshot. If so, its reads fail unless that has `version`.
    pub fn demand_version_of_snapshot(&mut self, version: Version) -> bool {
        let Some(Source::Snapshot(opening)) = self.source.as_deref() else { return false };
        let checked = opening.clone().map(move |opened| {
            let opened = Some(opened?).filter(|it| it.copies.record.id.version == version);
            opened.ok_or(Error::ReadVersionAlreadySet)
        });
        self.stay_at(Some(Arc::new(Source::Snapshot(checked.boxed().shared()))));
        true
    }

    pub fn is_at_snapshot(&self) -> bool {
        self.source.as_deref().is_some_and(Source::is_snapshot)
    }
}
