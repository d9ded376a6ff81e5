//! The documents point at things that exist.

use std::{
    fs,
    path::{Path, PathBuf},
};

use pulldown_cmark::{Event, Options, Parser, Tag, TagEnd};

use crate::{files_under, root};

fn markdown_under(folder: &str) -> Vec<PathBuf> {
    let mut files = files_under(&root().join(folder));
    files.retain(|file| file.extension().is_some_and(|extension| extension == "md"));
    files
}

fn events(file: &Path) -> Vec<Event<'static>> {
    let text = fs::read_to_string(file).unwrap();
    Parser::new_ext(&text, Options::ENABLE_TABLES).map(Event::into_static).collect()
}

fn links(file: &Path) -> Vec<String> {
    let destination = |event| match event {
        Event::Start(Tag::Link { dest_url, .. } | Tag::Image { dest_url, .. }) => Some(dest_url),
        _ => None,
    };
    events(file).into_iter().filter_map(destination).map(|url| url.to_string()).collect()
}

/// The anchors of the headings, as GitHub makes them.
fn anchors(file: &Path) -> Vec<String> {
    let (mut anchors, mut text) = (Vec::new(), String::new());
    for event in events(file) {
        match event {
            Event::Start(Tag::Heading { .. }) => text.clear(),
            Event::Text(part) | Event::Code(part) => text.push_str(&part),
            Event::End(TagEnd::Heading(_)) => {
                text.retain(|c| c.is_alphanumeric() || " -_".contains(c));
                anchors.push(text.to_lowercase().replace(' ', "-"));
            }
            _ => {}
        }
    }
    anchors
}

#[track_caller]
fn assert_none(faults: &[String]) {
    assert!(faults.is_empty(), "\n{}", faults.join("\n"));
}

#[test]
fn every_link_leads_to_a_file_and_a_heading() {
    let mut broken = Vec::new();
    for file in markdown_under("") {
        for link in links(&file).iter().filter(|link| !link.contains("://")) {
            let (path, anchor) = link.split_once('#').unwrap_or((link, ""));
            let target = if path.is_empty() { file.clone() } else { file.with_file_name(path) };
            if !target.exists() || !(anchor.is_empty() || anchors(&target).contains(&anchor.into()))
            {
                broken.push(format!("{} links to {link}", file.display()));
            }
        }
    }
    assert_none(&broken);
}

/// The journal is left out, since it also tells of files that are gone.
#[test]
fn every_source_file_that_a_guide_names_exists() {
    let sources = files_under(&root().join("crates"));
    let mut missing = Vec::new();
    for file in markdown_under("").iter().filter(|file| !file.starts_with(root().join("journal"))) {
        for event in events(file) {
            if let Event::Code(name) = event
                && name.ends_with(".rs")
                && !name.contains(['{', '*', ' '])
                && !sources.iter().any(|source| source.ends_with(&*name))
            {
                missing.push(format!("{} names {name}", file.display()));
            }
        }
    }
    assert_none(&missing);
}

#[test]
fn every_guide_and_journal_entry_is_in_its_index() {
    let mut unlisted = Vec::new();
    for folder in ["docs", "journal", "journal/bugs"] {
        let index = root().join(folder).join("README.md");
        let listed = Vec::from_iter(links(&index).iter().map(|link| index.with_file_name(link)));
        let files = markdown_under(folder).into_iter().filter(|it| it.parent() == index.parent());
        let files = files.filter(|file| *file != index && !listed.contains(file));
        unlisted
            .extend(files.map(|file| format!("{} is not in {folder}/README.md", file.display())));
    }
    assert_none(&unlisted);
}

#[test]
fn every_journal_entry_opens_with_the_decision_as_it_stands() {
    let lacks_it = |file: &PathBuf| {
        let text = fs::read_to_string(file).unwrap();
        let opening = text.lines().nth(2).unwrap_or_default();
        !file.ends_with("README.md") && !opening.starts_with("**As it stands")
    };
    let entries = markdown_under("journal").into_iter().filter(lacks_it);
    assert_none(&Vec::from_iter(entries.map(|file| format!("{}: line 3", file.display()))));
}
