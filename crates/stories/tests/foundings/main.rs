//! Foundings, cold starts, forced recoveries, and disks or nodes of another history.

mod confirmations;
mod declared_lost;
mod founding;
mod foundings;
mod histories;
mod other_runs;
mod partial_foundings;
mod retired_coordinators;
mod stale_names;
mod supersession;
mod tenures;
mod zones;
