//! What a client does about its routes, connections, retries and watches.

mod client_routes;
mod departures;
mod exactly_once;
mod fewer_messages;
mod late_requests;
mod paced_connections;
mod watches;
