//! The crates' dependencies point down ARCHITECTURE.md's table, and no role's crate uses another's.

use std::fs;

use crate::root;

/// The crates of each row of the table, from the top.
fn rows() -> Vec<Vec<String>> {
    let text = fs::read_to_string(root().join("ARCHITECTURE.md")).unwrap();
    let (_, section) = text.split_once("\n## Crates\n").unwrap();
    let table = section.lines().skip_while(|line| !line.starts_with("| `"));
    let names = |row: &str| {
        let cell = row.split('|').nth(1).unwrap();
        cell.split(',').map(|name| name.trim().trim_matches('`').to_owned()).collect()
    };
    table.take_while(|line| line.starts_with('|')).map(names).collect()
}

/// Those of our crates that building `name` builds directly. What only its tests need does not count.
fn dependencies(name: &str) -> Vec<String> {
    let text = fs::read_to_string(root().join("crates").join(name).join("Cargo.toml")).unwrap();
    let section = text.lines().skip_while(|line| *line != "[dependencies]").skip(1);
    let ours = section.take_while(|line| !line.starts_with('['));
    let ours = ours.filter_map(|line| line.strip_prefix("ledgerline-"));
    ours.map(|line| line.split(['.', ' ']).next().unwrap().to_owned()).collect()
}

#[test]
fn each_crate_uses_only_those_in_lower_rows() {
    let rows = rows();
    let row_of = |name: &str| {
        let row = rows.iter().position(|row| row.iter().any(|it| it == name));
        row.unwrap_or_else(|| panic!("`{name}` is not in ARCHITECTURE.md's table of crates"))
    };
    for folder in fs::read_dir(root().join("crates")).unwrap() {
        let name = folder.unwrap().file_name().into_string().unwrap();
        let row = row_of(&name);
        for used in dependencies(&name) {
            assert!(row < row_of(&used), "`{name}` uses `{used}`, which is not below it");
        }
    }
}

#[test]
fn the_roles_share_one_row() {
    assert!(rows().iter().any(|row| *row == crate::ROLES));
    assert!(crate::ROLES.iter().all(|role| dependencies(role).contains(&"host".to_owned())));
}
