//! The API's enumerations, and the two forms in which they ship: C, and the XML of `fdb.options`,
//! from which bindings generate their option setters.

use std::{ffi::c_int, fmt::Write};

use ledgerline_client::MutationKind::{self, *};

use crate::{
    options::{self, DatabaseOption, Options, Parameter, TransactionOption},
    range::STREAMING_MODES,
    transaction::BOUNDED_ADD,
};

/// One enumeration.
pub struct Scope {
    name: &'static str,
    c_prefix: &'static str,
    entries: Vec<Entry>,
}

struct Entry {
    name: &'static str,
    number: c_int,
    parameter: Parameter,
    description: &'static str,
}

/// Each operand is bytes. Integers are little-endian.
const MUTATIONS: [(&str, MutationKind, &str); 15] = [
    ("ADD", Add, "Adds the operand to the value, as little-endian integers."),
    ("AND", And, "Deprecated: the same as bit_and."),
    ("BIT_AND", And, "Keeps the bits that are also set in the operand."),
    ("OR", Or, "Deprecated: the same as bit_or."),
    ("BIT_OR", Or, "Sets the bits that are set in the operand."),
    ("XOR", Xor, "Deprecated: the same as bit_xor."),
    ("BIT_XOR", Xor, "Flips the bits that are set in the operand."),
    ("APPEND_IF_FITS", AppendIfFits, "Appends the operand, unless the value would be too long."),
    ("MAX", Max, "Keeps the larger, as unsigned little-endian integers."),
    ("MIN", Min, "Keeps the smaller, as unsigned little-endian integers."),
    ("SET_VERSIONSTAMPED_KEY", SetVersionstampedKey, "Sets a key that holds the versionstamp."),
    (
        "SET_VERSIONSTAMPED_VALUE",
        SetVersionstampedValue,
        "Sets a value that holds the versionstamp.",
    ),
    ("BYTE_MIN", ByteMin, "Keeps whichever sorts first."),
    ("BYTE_MAX", ByteMax, "Keeps whichever sorts last."),
    ("COMPARE_AND_CLEAR", CompareAndClear, "Clears the key if its value equals the operand."),
];

pub fn all() -> Vec<Scope> {
    let plain = |(name, number, description)| Entry {
        name,
        number,
        parameter: Parameter::Flag,
        description,
    };
    let mutations = MUTATIONS.map(|(name, kind, description)| (name, kind as c_int, description));
    let bounded_add = (
        "BOUNDED_ADD",
        BOUNDED_ADD,
        "Ledgerline's own. The operand is three signed 64-bit integers: an amount, the least result and the most. Beyond those, the commit fails with 6100.",
    );
    let mutations = mutations.into_iter().chain([bounded_add]);
    let mutations =
        Vec::from_iter(mutations.map(|it| Entry { parameter: Parameter::Bytes, ..plain(it) }));
    let modes = STREAMING_MODES.map(|mode| plain((mode.name, mode.number, mode.description)));
    let conflict_ranges = [
        ("READ", 0, "As if the transaction had read the range."),
        ("WRITE", 1, "As if the transaction had written the range."),
    ];
    let predicates = [
        ("RETRYABLE", 50000, "Another attempt may succeed."),
        ("MAYBE_COMMITTED", 50001, "The transaction may have committed."),
        ("RETRYABLE_NOT_COMMITTED", 50002, "It did not commit, and another attempt may."),
    ];
    let scopes = [
        (
            "NetworkOption",
            "NET_OPTION",
            entries(&options::NETWORK, |option| match option {
                options::NetworkOption::Knob => {
                    "No effect. One that sets a size limit is unsupported."
                }
                options::NetworkOption::TraceEnable => {
                    "The folder for the waits of logged transactions."
                }
            }),
        ),
        ("DatabaseOption", "DB_OPTION", entries(&options::DATABASE, describe_for_database)),
        ("TransactionOption", "TR_OPTION", entries(&options::TRANSACTION, describe)),
        ("StreamingMode", "STREAMING_MODE", modes.into()),
        ("MutationType", "MUTATION_TYPE", mutations),
        ("ConflictRangeType", "CONFLICT_RANGE_TYPE", conflict_ranges.map(plain).into()),
        ("ErrorPredicate", "ERROR_PREDICATE", predicates.map(plain).into()),
    ];
    scopes.map(|(name, c_prefix, entries)| Scope { name, c_prefix, entries }).into()
}

fn entries<T: Copy>(options: &Options<T>, describe: fn(T) -> &'static str) -> Vec<Entry> {
    let honoured = options.honoured.iter().map(|row| (row.0, row.1, row.2, describe(row.3)));
    let refused = options.refused.iter().map(|row| (row.0, row.1, row.2, "Unsupported."));
    let ignored = options.ignored.iter().map(|row| (row.0, row.1, row.2, "No effect."));
    let all = honoured.chain(refused).chain(ignored);
    all.map(|(name, number, parameter, description)| Entry { name, number, parameter, description })
        .collect()
}

fn describe_for_database(option: DatabaseOption) -> &'static str {
    match option {
        DatabaseOption::MaxWatches => "How many watches may wait at once.",
        DatabaseOption::DatacenterId => "The zone whose replicas this client prefers to read.",
        DatabaseOption::Every(option) => describe(option),
    }
}

fn describe(option: TransactionOption) -> &'static str {
    use TransactionOption::*;
    match option {
        NextWriteNoWriteConflictRange => "The next write makes no other transaction conflict.",
        ReadYourWritesDisable => "Reads see no earlier writes, and are not cached.",
        PrioritySystemImmediate => "Goes before all others. For the cluster's own work.",
        PriorityBatch => "Is the first to be held back when the cluster is busy.",
        AccessSystemKeys => "Allows reading and writing system keys.",
        ReadSystemKeys => "Allows reading system keys.",
        Timeout => "Milliseconds for all attempts together, or 0 for no limit.",
        RetryLimit => "How many attempts may follow the first, or -1 for no limit.",
        MaxRetryDelay => "The longest wait between attempts, in milliseconds.",
        SizeLimit => "The most bytes that a commit may have.",
        AutomaticIdempotency => "Always in force: no retry commits a transaction twice.",
        SnapshotRywEnable => "Snapshot reads see earlier writes.",
        SnapshotRywDisable => "Snapshot reads see no earlier writes.",
        UsedDuringCommitProtectionDisable => "A call during the commit fails alone.",
        ReportConflictingKeys => "After a conflict, special keys name a range that caused it.",
        SpecialKeySpaceEnableWrites => "Allows writes to special keys.",
        BypassUnreadable => "Reads see versionstamped writes as they were given.",
        LockAware => "Undoes read_lock_aware. A database is never locked.",
        ReadLockAware => "Without lock_aware, a commit that writes fails with 2023.",
        SpecialKeySpaceRelaxed => {
            "A read across modules of special keys fails with 2108, not 2112."
        }
        Tag => {
            "ledgerline:long reads a new snapshot, with no time limit. The first tag names the commit in top and the metrics."
        }
        DebugTransactionIdentifier => "Names the transaction in the trace. Set it first.",
        LogTransaction => "Writes each of the transaction's waits to the trace.",
        TransactionLoggingEnable => "Names the transaction, and writes its waits to the trace.",
        NextRangeReadPrefetch => {
            "Ledgerline's own. The next range read also fetches the rows that its entries point at."
        }
        IncludePortInAddress => "Addresses come with their ports, as always from API version 630.",
    }
}

impl Scope {
    pub fn c_type(&self) -> String {
        format!("FDB{}", self.name)
    }

    pub fn to_c(&self) -> String {
        let mut text = String::from("\ntypedef enum {\n");
        for Entry { name, number, description, .. } in &self.entries {
            _ = writeln!(text, "  FDB_{}_{name} = {number}, // {description}", self.c_prefix);
        }
        text + &format!("}} {};\n", self.c_type())
    }

    pub fn to_xml(&self) -> String {
        let mut text = format!("  <Scope name=\"{}\">\n", self.name);
        for Entry { name, number, parameter, description } in &self.entries {
            // Bindings derive their own names from this, capitals included.
            let name = name.to_lowercase().replace("tls_", "TLS_");
            let parameter = match parameter {
                Parameter::Flag => "",
                Parameter::Int => r#" paramType="Int" paramDescription="An integer""#,
                Parameter::Text => r#" paramType="String" paramDescription="A string""#,
                Parameter::Bytes => r#" paramType="Bytes" paramDescription="A byte string""#,
            };
            _ = writeln!(
                text,
                r#"    <Option name="{name}" code="{number}"{parameter} description="{description}"/>"#
            );
        }
        text + "  </Scope>\n"
    }
}
