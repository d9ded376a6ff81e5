//! Judging all of a node's stores, and adopting those of an earlier release.

use std::collections::BTreeMap;

use ledgerline_engine::{Custody, EngineError, Listing, Place};
use ledgerline_host::halt::Unreadable;
use ledgerline_protocol::ClusterState;
use ledgerline_protocol::stored::FormatError;

use super::header::{Owner, StoreHeader, Stranger, Verdict, judge};

pub const STORE: &str = "a store in the folder `storage`";

#[derive(Default)]
pub struct Survey {
    /// In the order of their places.
    pub own: Vec<(Place, StoreHeader)>,
    pub strangers: Vec<(Place, Stranger)>,
    /// Why the node should not start. That store is among the strangers.
    pub refusal: Option<Stranger>,
    /// Every place that has a folder.
    pub taken: Vec<Place>,
    /// The own stores that have no header yet.
    headerless: Vec<(Place, StoreHeader)>,
    has_needless_owner_files: bool,
}

pub enum SurveyError {
    /// It may pass.
    Disk(EngineError),
    NotUnderstood(FormatError),
}

impl Survey {
    /// Changes nothing. `own` is the header that a new store would get.
    pub fn of(
        Listing { stores, owner_files }: Listing,
        own: StoreHeader,
        cluster_state: Option<&ClusterState>,
        is_upgrading: bool,
    ) -> Result<Self, SurveyError> {
        // The live store is adopted last.
        let is_upgrading = is_upgrading && !matches!(stores[..], [(Place::Live, Ok(Some(_))), ..]);
        let owner = Owner { header: own, cluster_state, owner_files: &owner_files, is_upgrading };
        // Only the logs can tell whose history a headerless store is of.
        let adopted = StoreHeader { founding: None, ..own };
        let mut survey = Self::default();
        for (place, header) in stores {
            let header = match (header, place) {
                (Err(error), Place::Live | Place::Quarantine(_)) => {
                    return Err(SurveyError::Disk(error));
                }
                (header, _) => header,
            };
            survey.taken.push(place);
            let Ok(header) = header else {
                survey.strangers.push((place, Stranger::Nameless));
                continue;
            };
            let found = header.as_ref().map(StoreHeader::decode).transpose();
            match judge(place, found.map_err(SurveyError::NotUnderstood)?, &owner) {
                Verdict::Own(header) => survey.own.push((place, header)),
                Verdict::Adopt => {
                    survey.own.push((place, adopted));
                    survey.headerless.push((place, adopted));
                }
                Verdict::KeepAside(why) => survey.strangers.push((place, why)),
                Verdict::Refuse(why) => {
                    survey.refusal = Some(why.clone());
                    survey.strangers.push((place, why));
                }
            }
        }
        let is_evidence = |(_, why): &(Place, _)| matches!(why, Stranger::ForeignOwnerFile(_));
        survey.has_needless_owner_files =
            !owner_files.is_empty() && !survey.strangers.iter().any(is_evidence);
        Ok(survey)
    }

    /// Opens the stores that are to be adopted, since one that this release cannot read must be left as it
    /// is. Says whether there were any. Opening may leave a new folder of leftovers.
    pub async fn check_layouts(&self, custody: &dyn Custody) -> Result<bool, Unreadable> {
        for &(place, _) in &self.headerless {
            let engine = match place {
                Place::Live => custody.live(),
                Place::Quarantine(_) => custody.damaged(place, 1),
                _ => continue,
            };
            _ = understood(engine.open().await).map_err(|it| Unreadable::new(STORE, it))?;
            _ = engine.close().await;
        }
        Ok(!self.headerless.is_empty())
    }

    /// Gives headers to the own stores that have none. The evidence for that goes last, so an adoption that
    /// a power cut interrupts is judged alike at the next start.
    pub async fn adopt(&self, custody: &dyn Custody) -> Result<(), EngineError> {
        write_headers(&self.headerless, custody).await?;
        if self.has_needless_owner_files { custody.remove_owner_files().await } else { Ok(()) }
    }

    /// Replaces any damaged copy of an own store's header, and finishes the moves that a crash has
    /// interrupted. Only for when no store is in use.
    pub async fn mend(&self, custody: &dyn Custody) -> Result<(), EngineError> {
        self.finish_moves(custody).await?;
        write_headers(&self.own, custody).await
    }

    pub async fn finish_moves(&self, custody: &dyn Custody) -> Result<(), EngineError> {
        for (to, from) in self.interrupted_moves() {
            custody.rename(from, to).await?;
        }
        Ok(())
    }

    /// A store that is set aside gets its new header before its new name. These have only the header: for each
    /// free place that one names, where it still is. A person's copy may look alike, and is as safe there.
    pub fn interrupted_moves(&self) -> BTreeMap<Place, Place> {
        let moves = self.strangers.iter().filter_map(|(from, why)| match why {
            Stranger::Copy(to @ Place::Kept(_)) if !matches!(from, Place::Kept(_)) => {
                Some((*to, *from))
            }
            _ => None,
        });
        moves.filter(|(to, _)| !self.taken.contains(to)).collect()
    }
}

/// Tells a store of another release from what an opening may otherwise give.
pub fn understood<T>(
    opened: Result<T, EngineError>,
) -> Result<Result<T, EngineError>, FormatError> {
    match opened {
        Err(EngineError::UnknownLayout { found, known }) => {
            Err(FormatError::Version { name: "engine", found, known })
        }
        opened => Ok(opened),
    }
}

async fn write_headers(
    stores: &[(Place, StoreHeader)],
    custody: &dyn Custody,
) -> Result<(), EngineError> {
    for (place, header) in stores.iter().rev() {
        custody.write_header(*place, header.at(*place)).await?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use ledgerline_protocol::{ClusterId, NodeId};

    use super::*;

    #[test]
    fn only_a_store_whose_header_names_a_free_kept_place_is_moved_there() {
        let own = StoreHeader { cluster: ClusterId(1), node: NodeId(2), founding: None };
        let stores = [
            (Place::Quarantine(1), own.at(Place::Kept(2))),
            (Place::Quarantine(2), own.at(Place::Kept(1))),
            (Place::Quarantine(3), own.at(Place::Quarantine(9))),
            (Place::Quarantine(4), StoreHeader { node: NodeId(9), ..own }.at(Place::Kept(3))),
            (Place::Leftovers(1), own.at(Place::Kept(4))),
            (Place::Kept(1), own.at(Place::Kept(1))),
        ];
        let stores = stores.into_iter().map(|(place, header)| (place, Ok(Some(header)))).collect();
        let listing = Listing { stores, owner_files: Vec::new() };
        let Ok(survey) = Survey::of(listing, own, None, false) else { panic!("no survey") };
        let moves = [(Place::Kept(2), Place::Quarantine(1)), (Place::Kept(4), Place::Leftovers(1))];
        assert_eq!(survey.interrupted_moves(), moves.into());
    }
}
