//! What a client does about its routes, connections, retries and watches.

mod client_routes;
mod departures;
mod exactly_once;
mod late_requests;
mod paced_connections;
mod watches;
