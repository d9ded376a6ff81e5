//! Backups, restores, imports, snapshots and change feeds.

mod backup_moments;
mod backup_stores;
mod backup_workers;
mod backups;
mod feeds;
mod full_restores;
mod imports;
mod leaps;
mod restore_endings;
mod restore_followers;
mod restores;
mod snapshots;
