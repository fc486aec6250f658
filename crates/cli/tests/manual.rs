//! Holds the manual to its rules: self-contained, with links and names of tests that are right.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};

use pulldown_cmark::{Event, Options, Parser, Tag, TagEnd};
use walkdir::WalkDir;

fn root() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..").canonicalize().unwrap()
}

fn files(folders: &[&str], extensions: &[&str]) -> Vec<PathBuf> {
    let walk = |folder: &&str| {
        WalkDir::new(root().join(folder)).into_iter().filter_entry(|it| it.file_name() != "target")
    };
    let paths = folders.iter().flat_map(walk).map(|it| it.unwrap().into_path());
    paths.filter(|path| extensions.iter().any(|it| path.extension() == Some(it.as_ref()))).collect()
}

fn manual() -> Vec<PathBuf> {
    files(&["README.md", "docs"], &["md"])
}

fn read(path: &Path) -> String {
    fs::read_to_string(path).unwrap()
}

fn collect(page: &Path, pick: impl FnMut(Event) -> Option<String>) -> Vec<String> {
    Parser::new_ext(&read(page), Options::ENABLE_TABLES).filter_map(pick).collect()
}

fn links(page: &Path) -> Vec<String> {
    collect(page, |event| match event {
        Event::Start(Tag::Link { dest_url, .. } | Tag::Image { dest_url, .. }) => {
            Some(dest_url.into_string()).filter(|it| !it.contains("://"))
        }
        _ => None,
    })
}

fn code_spans(page: &Path) -> Vec<String> {
    collect(page, |event| if let Event::Code(it) = event { Some(it.into_string()) } else { None })
}

/// The anchors that GitHub gives a page's headings.
fn anchors(page: &Path) -> Vec<String> {
    let mut text = String::new();
    collect(page, |event| {
        match event {
            Event::Start(Tag::Heading { .. }) => text.clear(),
            Event::Text(it) | Event::Code(it) => text.push_str(&it),
            Event::End(TagEnd::Heading(_)) => {
                text.retain(|it| it.is_alphanumeric() || " -_".contains(it));
                return Some(text.to_lowercase().replace(' ', "-"));
            }
            _ => {}
        }
        None
    })
}

#[test]
fn the_manual_names_no_commit_and_needs_no_journal() {
    let is_commit = |it: &String| {
        (7..=8).contains(&it.len())
            && it.chars().all(|it| it.is_ascii_hexdigit())
            && it.chars().any(char::is_alphabetic)
    };
    for page in manual() {
        assert_eq!(code_spans(&page).into_iter().find(is_commit), None, "in {page:?}");
        assert_eq!(links(&page).iter().find(|it| it.contains("journal/")), None, "in {page:?}");
    }
}

#[test]
fn every_link_outside_the_journal_leads_to_a_file_and_a_heading() {
    let others = [
        "ARCHITECTURE.md",
        "CHANGELOG.md",
        "CONTRIBUTING.md",
        "SECURITY.md",
        "crates",
        "lab",
        "standins",
    ];
    let mut broken = Vec::new();
    for page in manual().into_iter().chain(files(&others, &["md"])) {
        for link in links(&page) {
            let (path, anchor) = link.split_once('#').unwrap_or((&link, ""));
            let target = if path.is_empty() { page.clone() } else { page.with_file_name(path) };
            let has_anchor = || anchor.is_empty() || anchors(&target).iter().any(|it| it == anchor);
            if !target.exists() || !has_anchor() {
                broken.push(format!("{}: {link}", page.strip_prefix(root()).unwrap().display()));
            }
        }
    }
    assert!(broken.is_empty(), "{broken:#?}");
}

#[test]
fn every_test_that_a_page_names_exists() {
    let is_word = |it: char| it.is_ascii_alphanumeric() || it == '_';
    let sources = files(&["crates", "clients", "lab", "standins"], &["rs", "java"]);
    let sources: Vec<_> = sources.iter().map(|path| read(path)).collect();
    let known: BTreeSet<_> = sources.iter().flat_map(|it| it.split(|it| !is_word(it))).collect();
    // A test is named by a sentence, or is a Java class.
    let is_test = |it: &String| {
        let breaks = it.matches(|it: char| it == '_' || it.is_ascii_uppercase()).count();
        let is_sentence = it.starts_with(|it: char| it.is_ascii_lowercase()) && breaks >= 4;
        it.chars().all(is_word) && (is_sentence || it.ends_with("Test"))
    };
    for page in ["docs/known-issues.md", "lab/README.md"] {
        let mut named = code_spans(&root().join(page));
        named.retain(is_test);
        assert!(!named.is_empty(), "{page} names no test");
        named.retain(|it| !known.contains(it.as_str()));
        assert!(named.is_empty(), "{page} names {named:#?}");
    }
}

/// Each known issue's id, and the paragraphs under its heading.
fn known_issues() -> BTreeMap<String, Vec<String>> {
    let (page, mut issues) = (read(&root().join("docs/known-issues.md")), BTreeMap::new());
    for entry in page.split("\n### ").skip(1) {
        let mut paragraphs = entry.split("\n\n").map(|it| it.trim().to_owned());
        let id = paragraphs.next().unwrap();
        assert!(issues.insert(id.clone(), paragraphs.collect()).is_none(), "{id} is used twice");
    }
    assert!(!issues.is_empty());
    issues
}

#[test]
fn the_readme_links_to_each_known_issue_and_has_its_first_line() {
    let readme = read(&root().join("README.md"));
    let is_issue = |line: &&str| line.starts_with("- [") && line.contains("known-issues.md#");
    let listed: BTreeSet<_> = readme.lines().filter(is_issue).map(str::to_owned).collect();
    let line = |(id, paragraphs): (String, Vec<String>)| {
        format!("- [{id}](docs/known-issues.md#{}) {}", id.to_lowercase(), paragraphs[0])
    };
    let entries: BTreeSet<_> = known_issues().into_iter().map(line).collect();
    let unmatched: Vec<_> = listed.symmetric_difference(&entries).collect();
    assert!(unmatched.is_empty(), "only one of the two lists has {unmatched:#?}");
}

#[test]
fn each_known_issue_says_who_meets_it_what_happens_what_to_do_and_its_test() {
    for (id, paragraphs) in known_issues() {
        let labels: Vec<_> = paragraphs[1].lines().filter_map(|it| it.split('*').nth(1)).collect();
        assert_eq!(labels, ["Who meets it:", "What happens:", "What to do:", "Test:"], "of {id}");
    }
}

#[test]
fn the_readme_folds_no_issue_away_that_loses_data_or_answers_wrongly() {
    let readme = read(&root().join("README.md"));
    let (_, folded) = readme.split_once("<details>").unwrap();
    assert!(!folded.contains("**Loses data.**") && !folded.contains("**Answers wrongly.**"));
}
