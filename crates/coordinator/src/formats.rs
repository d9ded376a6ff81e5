//! The layout of the register, in the coordinator's twin file.

use std::sync::Arc;

use ledgerline_host::formats::{
    cluster_state::{AdditionsLayout, ClusterStateLayout, FirstAdditionsLayout},
    lineage::{FoundingLayout, LoadFounding, SixthFoundingLayout},
};
use ledgerline_protocol::{
    Ballot, BootId, codec,
    messages::coordinator::{Proposal, Tenure},
    stored::{FormatError, Stored},
};
use serde::{Deserialize, Serialize};

use crate::acceptor::Register;

/// The version of the format that is only its base layout.
const BASE_VERSION: u8 = 7;

#[derive(Serialize, Deserialize)]
pub struct RegisterLayout<A = AdditionsLayout> {
    base: BaseRegisterLayout,
    appointment: A,
    accepted_state: A,
    tenures: Vec<TenureLayout>,
}

impl<A: Into<AdditionsLayout>> RegisterLayout<A> {
    fn load(self) -> Option<Register> {
        let mut register = self.base.load()?;
        self.appointment.into().add_to(Arc::make_mut(&mut register.appointment));
        self.accepted_state.into().add_to(Arc::make_mut(&mut register.accepted.cluster_state));
        let load = |TenureLayout { number, boot }| Tenure { number, boot: BootId(boot) };
        register.tenures = self.tenures.into_iter().map(load).collect();
        (register.tenures.len() == register.appointment.coordinators.members.len())
            .then_some(register)
    }
}

#[derive(Serialize, Deserialize)]
struct TenureLayout {
    number: u64,
    boot: u64,
}

#[derive(Serialize, Deserialize)]
pub struct BaseRegisterLayout<F: LoadFounding = FoundingLayout> {
    appointment: ClusterStateLayout<F>,
    promised: BallotLayout,
    accepted_ballot: BallotLayout,
    accepted_state: ClusterStateLayout<F>,
    is_blank: bool,
}

impl<F: LoadFounding> BaseRegisterLayout<F> {
    fn load(self) -> Option<Register> {
        let Self { appointment, promised, accepted_ballot, accepted_state, is_blank } = self;
        let appointment = Arc::new(appointment.load()?);
        Some(Register {
            tenures: vec![Tenure::default(); appointment.coordinators.members.len()],
            appointment,
            promised: promised.into(),
            accepted: Proposal {
                ballot: accepted_ballot.into(),
                cluster_state: Arc::new(accepted_state.load()?),
            },
            is_blank,
        })
    }
}

impl Stored for Register {
    const NAME: &'static str = "register";
    const VERSION: u8 = 9;
    type Layout = RegisterLayout;

    fn to_layout(&self) -> RegisterLayout {
        let Self { appointment, promised, accepted, is_blank, tenures } = self;
        let Proposal { ballot, cluster_state } = accepted;
        let base = BaseRegisterLayout {
            appointment: (&**appointment).into(),
            promised: (*promised).into(),
            accepted_ballot: (*ballot).into(),
            accepted_state: (&**cluster_state).into(),
            is_blank: *is_blank,
        };
        let (appointment, accepted_state) = ((&**appointment).into(), (&**cluster_state).into());
        let tenures = tenures.iter().map(|it| TenureLayout { number: it.number, boot: it.boot.0 });
        RegisterLayout { base, appointment, accepted_state, tenures: tenures.collect() }
    }

    fn from_layout(layout: RegisterLayout) -> Option<Self> {
        layout.load()
    }

    fn decode_earlier(version: u8, layout: &[u8]) -> Option<Result<Self, FormatError>> {
        let register = match version {
            6 => {
                codec::decode(layout).ok().and_then(BaseRegisterLayout::<SixthFoundingLayout>::load)
            }
            BASE_VERSION => codec::decode(layout).ok().and_then(<BaseRegisterLayout>::load),
            8 => codec::decode(layout).ok().and_then(RegisterLayout::<FirstAdditionsLayout>::load),
            _ => return None,
        };
        Some(register.ok_or(FormatError::Malformed { name: Self::NAME, version }))
    }
}

#[derive(Serialize, Deserialize)]
struct BallotLayout {
    round: u64,
    boot: u64,
}

impl From<Ballot> for BallotLayout {
    fn from(Ballot { round, boot }: Ballot) -> Self {
        Self { round, boot: boot.0 }
    }
}

impl From<BallotLayout> for Ballot {
    fn from(BallotLayout { round, boot }: BallotLayout) -> Self {
        Self { round, boot: BootId(boot) }
    }
}
