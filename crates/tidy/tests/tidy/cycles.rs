//! No sibling modules of the client, the node or a role depend on each other in a cycle.
//!
//! *Siblings* are the modules that one parent declares, each with everything below it. One depends
//! on another if it names an item that is defined there, in a `use` or in any other path. A name
//! that the parent only imports or re-exports counts for the module that defines it.
//!
//! These do not count: a module's use of what its own ancestors define (`impl Proxy` in
//! `proxy/src/commit.rs`), method calls, the insides of macros, links in comments, and test code.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    path::Path,
};

use syn::{
    Attribute, Item, ItemMod, ItemUse, UseTree,
    visit::{self, Visit},
};

/// The segments of a path. That of a module starts below the crate's root.
type Segments = Vec<String>;

/// What one file says.
#[derive(Default)]
struct Module {
    children: BTreeSet<String>,
    /// The path behind each name that a `use` brings in.
    imports: BTreeMap<String, Segments>,
    /// Every path, as it is written.
    paths: BTreeSet<Segments>,
}

impl Module {
    fn import(&mut self, mut path: Segments, tree: &UseTree) {
        let (ident, name) = match tree {
            UseTree::Path(next) => {
                path.push(next.ident.to_string());
                return self.import(path, &next.tree);
            }
            UseTree::Group(group) => {
                return group.items.iter().for_each(|tree| self.import(path.clone(), tree));
            }
            UseTree::Glob(_) => return self.paths.extend([path]),
            UseTree::Name(it) => (&it.ident, None),
            UseTree::Rename(it) => (&it.ident, Some(it.rename.to_string())),
        };
        path.extend((ident != "self").then(|| ident.to_string()));
        self.imports.insert(name.unwrap_or_else(|| path[path.len() - 1].clone()), path.clone());
        self.paths.insert(path);
    }
}

impl Visit<'_> for Module {
    fn visit_item(&mut self, item: &Item) {
        match item {
            Item::Mod(ItemMod { attrs, .. }) | Item::Use(ItemUse { attrs, .. })
                if attrs.iter().any(is_for_tests) => {}
            Item::Fn(function) if function.attrs.iter().any(is_for_tests) => {}
            Item::Mod(ItemMod { ident, content: None, .. }) => {
                self.children.insert(ident.to_string());
            }
            // An inline module counts as part of its file, so its `super` is this module.
            Item::Mod(inline) => {
                let mut inner = Self::default();
                visit::visit_item_mod(&mut inner, inline);
                for mut path in inner.paths {
                    if path[0] == "super" {
                        path.remove(0);
                    }
                    self.paths.insert(path);
                }
            }
            Item::Use(ItemUse { tree, .. }) => self.import(Vec::new(), tree),
            _ => visit::visit_item(self, item),
        }
    }

    fn visit_path(&mut self, path: &syn::Path) {
        self.paths.insert(path.segments.iter().map(|it| it.ident.to_string()).collect());
        visit::visit_path(self, path);
    }
}

fn is_for_tests(attribute: &Attribute) -> bool {
    let is_cfg_test = |list: &syn::MetaList| list.tokens.to_string() == "test";
    attribute.path().is_ident("test") || attribute.meta.require_list().is_ok_and(is_cfg_test)
}

struct Crate(BTreeMap<Segments, Module>);

impl Crate {
    /// `source_of` gives the text of a module.
    fn parse(source_of: impl Fn(&[String]) -> String) -> Self {
        let (mut modules, mut unread) = (BTreeMap::new(), vec![Segments::new()]);
        while let Some(path) = unread.pop() {
            let mut module = Module::default();
            module.visit_file(&syn::parse_file(&source_of(&path)).unwrap());
            unread.extend(
                module.children.iter().map(|it| [&path[..], std::slice::from_ref(it)].concat()),
            );
            modules.insert(path, module);
        }
        Self(modules)
    }

    fn read(src: &Path) -> Self {
        Self::parse(|module| {
            let path = src.join(module.join("/"));
            let files = [path.join("lib.rs"), path.join("mod.rs"), path.with_extension("rs")];
            files.iter().find_map(|file| fs::read_to_string(file).ok()).unwrap()
        })
    }

    /// The module that defines what `path` means in module `at`. For another crate's item, that is
    /// the module that imports it.
    fn home_of(&self, mut at: Segments, path: &[String]) -> Segments {
        let Some((first, rest)) = path.split_first() else { return at };
        let module = &self.0[&at];
        match first.as_str() {
            "crate" => at.clear(),
            "super" => _ = at.pop(),
            "self" => {}
            _ if module.children.contains(first) => at.push(first.clone()),
            _ => match module.imports.get(first) {
                Some(import) if import[0] != *first => {
                    return self.home_of(at, &[import, rest].concat());
                }
                _ => return at,
            },
        }
        self.home_of(at, rest)
    }

    /// Each dependency between siblings that is part of a cycle, with a path that makes it.
    fn cycles(&self) -> Vec<String> {
        let mut edges = BTreeMap::new();
        for (user, module) in &self.0 {
            for path in &module.paths {
                let home = self.home_of(user.clone(), path);
                if let Some(fork) = user.iter().zip(&home).position(|(a, b)| a != b) {
                    let edge = (user[..=fork].join("/"), home[..=fork].join("/"));
                    edges.entry(edge).or_insert((user.join("/"), path.join("::")));
                }
            }
        }
        let reaches = |start: &String, goal: &String| {
            let (mut seen, mut next) = (BTreeSet::new(), vec![start]);
            while let Some(at) = next.pop() {
                let onward = edges.keys().filter(|(from, to)| from == at && seen.insert(to));
                next.extend(onward.map(|(_, to)| to));
            }
            seen.contains(goal)
        };
        let in_cycles = edges.iter().filter(|((from, to), _)| reaches(to, from));
        in_cycles
            .map(|((from, to), (user, path))| format!("{from} -> {to}: {user} names {path}"))
            .collect()
    }
}

#[test]
fn siblings_depend_on_each_other_in_one_direction() {
    for name in ["client", "host", "server"].iter().chain(&crate::ROLES) {
        let cycles = Crate::read(&crate::root().join("crates").join(name).join("src")).cycles();
        assert!(cycles.is_empty(), "cycles in {name}:\n{}", cycles.join("\n"));
    }
}

#[test]
fn a_cycle_is_found_through_a_reexport_and_a_submodule() {
    let cycles = |inner: &str| {
        let source_of = |module: &[String]| match module.join("/").as_str() {
            "" => "mod a; mod b; pub use a::A; struct Root;".into(),
            "a" => "pub struct A(super::b::B);".into(),
            "b" => "mod inner; pub struct B;".into(),
            _ => inner.into(),
        };
        Crate::parse(source_of).cycles()
    };
    assert_eq!(
        cycles("use crate::{A, Root};"),
        ["a -> b: a names super::b::B", "b -> a: b/inner names crate::A"]
    );
    assert_eq!(cycles("use crate::Root; #[cfg(test)] use crate::A;"), [""; 0]);
}
