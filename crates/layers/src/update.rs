//! Reading some keys and writing them as one step, although calls on a transaction may overlap.
//!
//! Each write leaves a new serial number as its key's note. A call that finds another note after its read
//! than before has been overtaken, and reads again.

use bytes::Bytes;
use futures::future::try_join_all;
use ledgerline_client::Transaction;

use crate::{Claims, Error, Result, tuple::pack};

/// Has `change` edit the values of `keys`. It may write other keys too, once it can no longer fail.
pub async fn update<const N: usize, T>(
    transaction: &Transaction,
    keys: [Vec<u8>; N],
    change: impl Fn(&Transaction, &mut [Option<Bytes>; N]) -> Result<T>,
) -> Result<T> {
    let options = transaction.options();
    if !(options.read_your_writes && options.snapshot_read_your_writes) {
        return Err(Error::Refused("jobs and blobs need read-your-writes".into()));
    }
    let last_writes = |claims: &Claims| keys.each_ref().map(|key| claims.notes.get(key).cloned());
    let epoch = transaction.exclusively(|_, claims| claims.epoch());
    loop {
        let (reads, seen) = transaction.exclusively(|transaction, claims| {
            (keys.each_ref().map(|key| transaction.get(key)), last_writes(claims))
        });
        let old = try_join_all(reads).await?;
        let outcome = transaction.exclusively(|transaction, claims| {
            claims.check_epoch(epoch)?;
            if last_writes(claims) != seen {
                return Ok(None);
            }
            let mut new = std::array::from_fn(|index| old[index].clone());
            let outcome = change(transaction, &mut new)?;
            for (key, (old, new)) in keys.iter().zip(old.iter().zip(&new)) {
                if old == new {
                    continue;
                }
                claims.notes.insert(key.clone(), pack(&transaction.next_serial()).into());
                match new {
                    Some(value) => transaction.set(key, value),
                    None => transaction.clear(key),
                }
            }
            Ok::<_, Error>(Some(outcome))
        })?;
        if let Some(outcome) = outcome {
            return Ok(outcome);
        }
    }
}
