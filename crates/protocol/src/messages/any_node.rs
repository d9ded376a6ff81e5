//! The requests that may go to a seed, whose address may be an alias of any node.

use super::{
    Request,
    control::{
        ExchangeStandings, FindController, FollowView, GetFounding, GetStatus, Identify, Learn,
        Survey,
    },
    standby::{Acknowledge, AskWitness, ConfirmPrimary, FollowProgress, ResolveAtStandby, Ship},
};

/// A request that any node may carry out, and whose reply either speaks for the whole cluster or names
/// the node that gave it. No request whose answers are counted belongs here, nor any that acts on one
/// node's data.
pub trait ForAnyNode: Request {}

impl ForAnyNode for ExchangeStandings {}
impl ForAnyNode for FindController {}
impl ForAnyNode for FollowView {}
impl ForAnyNode for GetFounding {}
impl ForAnyNode for GetStatus {}
impl ForAnyNode for Identify {}
impl ForAnyNode for Learn {}
impl ForAnyNode for Survey {}

impl ForAnyNode for Acknowledge {}
impl ForAnyNode for AskWitness {}
impl ForAnyNode for ConfirmPrimary {}
impl ForAnyNode for FollowProgress {}
impl ForAnyNode for ResolveAtStandby {}
impl ForAnyNode for Ship {}
