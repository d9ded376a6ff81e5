//! The commit pipeline under large commits, hot keys and overload.

mod bounded_adds;
mod contention;
mod deferred_keys;
mod growing_front;
mod large_commits;
mod large_loads;
mod many_resolvers;
mod order_team;
mod overload;
mod recalled_loans;
mod recent_ids;
mod roles_in_place;
mod slow_resolvers;
mod stalls;
mod surges;
mod turns;
