//! Errors on their way between Rust and the classes of `ledgerline.errors`.

use std::sync::Arc;

use ledgerline_client::{self as client, BodyError, ChangeFeedError, ErrorKind};
use ledgerline_layers::{Error, records::RecordFeedError};
use pyo3::{import_exception, prelude::*};

import_exception!(ledgerline.errors, StoreError);
import_exception!(ledgerline.errors, NotCommitted);
import_exception!(ledgerline.errors, OutcomeUnknown);
import_exception!(ledgerline.errors, BoundPassed);
import_exception!(ledgerline.errors, Refused);
import_exception!(ledgerline.errors, Inconsistent);
import_exception!(ledgerline.errors, Duplicate);
import_exception!(ledgerline.errors, IndexNotBuilt);
import_exception!(ledgerline.errors, SyncAfresh);
import_exception!(ledgerline.errors, TooFarBehind);

pub type Result<T, E = Failure> = std::result::Result<T, E>;

pub enum Failure {
    Layer(Error),
    Python(PyErr),
}

impl Failure {
    /// An exception from a transaction's body. One that calls for a retry becomes the client's error again.
    pub fn of_body(py: Python<'_>, error: PyErr) -> Self {
        let code = || error.value(py).getattr("code").ok()?.extract().ok();
        let code = error.is_instance_of::<NotCommitted>(py).then(code).flatten();
        code.and_then(client::Error::from_code).map_or(Self::Python(error), Self::from)
    }
}

/// Carries an exception from a schema's function through a layer.
pub fn from_codec(error: PyErr) -> Error {
    Error::Codec(Arc::new(error))
}

impl BodyError for Failure {
    fn store_error(&self) -> Option<&client::Error> {
        match self {
            Self::Layer(error) => error.store_error(),
            Self::Python(_) => None,
        }
    }
}

impl From<Failure> for PyErr {
    fn from(failure: Failure) -> Self {
        let error = match failure {
            Failure::Layer(error) => error,
            Failure::Python(error) => return error,
        };
        let message = error.to_string();
        match error {
            Error::Client(error @ client::Error::BoundPassed) => {
                BoundPassed::new_err((message, error.code()))
            }
            Error::Client(error) => match error.kind() {
                ErrorKind::NotCommitted => NotCommitted::new_err((message, error.code())),
                ErrorKind::Unknown => OutcomeUnknown::new_err((message, error.code())),
                ErrorKind::Fatal => StoreError::new_err((message, error.code())),
            },
            Error::Foreign { code, .. } => StoreError::new_err((message, code)),
            Error::Inconsistent(_) => Inconsistent::new_err(message),
            Error::Refused(_) => Refused::new_err(message),
            Error::IndexNotBuilt { index, .. } => IndexNotBuilt::new_err((message, index)),
            Error::Duplicate { index, id, holder } => {
                Duplicate::new_err((message, index, id, holder))
            }
            Error::SyncAfresh => SyncAfresh::new_err(message),
            Error::Codec(error) => {
                let error = error.downcast_ref::<PyErr>().expect("only Python's codec is used");
                Python::attach(|py| error.clone_ref(py))
            }
        }
    }
}

impl From<PyErr> for Failure {
    fn from(error: PyErr) -> Self {
        Self::Python(error)
    }
}

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        Self::Layer(error)
    }
}

impl From<client::Error> for Failure {
    fn from(error: client::Error) -> Self {
        Self::Layer(error.into())
    }
}

impl From<ChangeFeedError> for Failure {
    fn from(error: ChangeFeedError) -> Self {
        match error {
            ChangeFeedError::Cluster(error) => error.into(),
            ChangeFeedError::TooFarBehind(_) => TooFarBehind::new_err(error.to_string()).into(),
            _ => Refused::new_err(error.to_string()).into(),
        }
    }
}

impl From<RecordFeedError> for Failure {
    fn from(error: RecordFeedError) -> Self {
        match error {
            RecordFeedError::Feed(error) => error.into(),
            RecordFeedError::Record(error) => error.into(),
        }
    }
}
