use std::{fmt, str::FromStr};

use crate::{Address, ClusterId, codec};

/// All that a node or client needs to find its cluster: `ledgerline:ID@HOST:PORT,HOST:PORT,…`.
///
/// Any node can point to the rest, so a file keeps working while one of its seeds is alive.
///
/// FoundationDB's form, `DESCRIPTION:ID@HOST:PORT,…`, names the cluster whose id is a hash of the
/// part before the `@`. So nodes that are started with such a file serve the programs that have it.
///
/// As there, `:tls` after an address says that the cluster has TLS.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ClusterFile {
    pub id: ClusterId,
    pub seeds: Vec<Address>,
    /// A process without a certificate must not fall back to plain text.
    pub requires_tls: bool,
}

const TLS_MARK: &str = ":tls";

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ClusterFileError {
    #[error("not a Ledgerline cluster file: expected one line, `ledgerline:ID@HOST:PORT,...`")]
    Shape,
    #[error("`{0}` in the cluster file is not an address: expected HOST:PORT")]
    Address(String),
}

impl FromStr for ClusterFile {
    type Err = ClusterFileError;

    fn from_str(text: &str) -> Result<Self, ClusterFileError> {
        let mut lines =
            lines_of(text).map(str::trim).filter(|l| !l.is_empty() && !l.starts_with('#'));
        let line = lines.next().filter(|_| lines.next().is_none());
        let (name, seeds) =
            line.and_then(|it| it.split_once('@')).ok_or(ClusterFileError::Shape)?;
        let id = match name.split_once(':').ok_or(ClusterFileError::Shape)? {
            ("ledgerline", id) => {
                u64::from_str_radix(id, 16).map_err(|_| ClusterFileError::Shape)?
            }
            // A slip in our own form must not pass for FoundationDB's, and so name another cluster.
            (kind, _) if is_slip(kind) => return Err(ClusterFileError::Shape),
            _ => codec::checksum(name.as_bytes()),
        };
        let requires_tls = seeds.split(',').any(|seed| seed.trim().ends_with(TLS_MARK));
        let seeds = seeds.split(',').map(parse_address).collect::<Result<_, _>>()?;
        Ok(Self { id: ClusterId(id), seeds, requires_tls })
    }
}

impl ClusterFile {
    /// The `text` of a cluster file, changed only so that it requires TLS.
    pub fn requiring_tls(text: &str) -> String {
        let mark = |line: &str| {
            if line.trim().is_empty() || line.trim().starts_with('#') {
                return format!("{line}\n");
            }
            let parts = line.split(',').map(|part| part.trim_end().trim_end_matches(TLS_MARK));
            Vec::from_iter(parts.map(|part| format!("{part}{TLS_MARK}"))).join(",") + "\n"
        };
        lines_of(text).map(mark).collect()
    }
}

impl Address {
    /// `None` unless `text` has the form `host:port`.
    pub fn parse(text: &str) -> Option<Self> {
        let (host, port) = text.trim().rsplit_once(':')?;
        (!host.is_empty() && port.parse::<u16>().is_ok()).then(|| Self::new(text.trim()))
    }
}

/// Some editors begin a file with a byte order mark.
fn lines_of(text: &str) -> std::str::Lines<'_> {
    text.trim_start_matches('\u{feff}').lines()
}

/// Whether `kind` is `ledgerline` but for its case, or for spaces, quotes or invisible characters.
fn is_slip(kind: &str) -> bool {
    kind.trim_matches(|it: char| !it.is_ascii_alphanumeric() && it != '_')
        .eq_ignore_ascii_case("ledgerline")
}

fn parse_address(text: &str) -> Result<Address, ClusterFileError> {
    Address::parse(text.trim().trim_end_matches(TLS_MARK))
        .ok_or_else(|| ClusterFileError::Address(text.into()))
}

impl fmt::Display for ClusterFile {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mark = if self.requires_tls { TLS_MARK } else { "" };
        let seeds: Vec<_> = self.seeds.iter().map(|seed| format!("{seed}{mark}")).collect();
        write!(f, "ledgerline:{}@{}", self.id, seeds.join(","))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parses_what_it_prints_and_refuses_the_rest() {
        let file: ClusterFile = "# ours\nledgerline:2a@db1:4500, [::1]:4501\n".parse().unwrap();
        assert_eq!(file.to_string().parse(), Ok(file));
        assert_eq!("db1:4500".parse::<ClusterFile>(), Err(ClusterFileError::Shape));
        let no_port = ClusterFileError::Address("db1".into());
        assert_eq!("ledgerline:2a@db1".parse::<ClusterFile>(), Err(no_port));
    }

    #[test]
    fn what_an_editor_adds_names_no_other_cluster() {
        let parse = |text: &str| text.parse::<ClusterFile>();
        for text in ["ledgerline:2a@db1:4500", "# ours\r\ndocker:docker@db1:4500\r\n"] {
            let marked = format!("\u{feff}{text}");
            assert_eq!(parse(&marked), Ok(parse(text).unwrap()));
            assert_eq!(ClusterFile::requiring_tls(&marked), ClusterFile::requiring_tls(text));
        }
        for kind in ["Ledgerline", "ledgerline ", "\u{200b}ledgerline", "'ledgerline"] {
            assert_eq!(parse(&format!("{kind}:2a@db1:4500")), Err(ClusterFileError::Shape));
        }
    }

    #[test]
    fn the_mark_of_tls_changes_nothing_else() {
        let marked = ClusterFile::requiring_tls("# a, b\nours:id@db1:4500, db2:4500:tls ");
        assert_eq!(marked, "# a, b\nours:id@db1:4500:tls, db2:4500:tls\n");
        let file: ClusterFile = marked.parse().unwrap();
        assert!(file.requires_tls);
        assert_eq!(file.to_string().parse(), Ok(file));
    }

    #[test]
    fn a_file_of_foundationdbs_names_a_cluster_by_its_description_and_id() {
        let parse = |text: &str| text.parse::<ClusterFile>().unwrap();
        let plain = parse("docker:docker@db1:4500");
        assert_eq!(
            parse("docker:docker@db1:4500:tls"),
            ClusterFile { requires_tls: true, ..plain }
        );
        assert_ne!(parse("docker:docker@db1:4500").id, parse("docker:other@db1:4500").id);
    }
}
