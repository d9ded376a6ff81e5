//! Lists every probe and provocation in the source, so that a sweep can name those that never fired.

use std::{collections::BTreeSet, env, fs, io, path::Path};

const CRATES: [&str; 5] = ["backup", "client", "rpc", "server", "sim"];

fn main() -> io::Result<()> {
    let mut probes = BTreeSet::new();
    for source in CRATES.map(|name| Path::new("..").join(name).join("src")) {
        println!("cargo::rerun-if-changed={}", source.display());
        collect(&source, &mut probes)?;
    }
    let out = Path::new(&env::var_os("OUT_DIR").expect("cargo sets it")).join("probes.rs");
    fs::write(out, format!("{:?}", Vec::from_iter(probes)))
}

fn collect(path: &Path, probes: &mut BTreeSet<String>) -> io::Result<()> {
    if path.is_dir() {
        return fs::read_dir(path)?.try_for_each(|entry| collect(&entry?.path(), probes));
    }
    if path.extension().is_some_and(|extension| extension == "rs") {
        let text = fs::read_to_string(path)?;
        let calls = ["probe(", "provoke("].into_iter().flat_map(|hook| text.split(hook).skip(1));
        let names = calls.filter_map(|call| {
            Some(call.trim_start().strip_prefix('"')?.split_once('"')?.0.to_owned())
        });
        probes.extend(names);
    }
    Ok(())
}
