//! Tenants: their rights, their quotas, and what they must not see.

mod tenant_changes;
mod tenant_floods;
mod tenant_odd_requests;
mod tenant_quotas;
mod tenants;
