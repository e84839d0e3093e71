//! No file of a crate may import, directly or through others, a file that imports it.
//!
//! A file imports another if it names an item that the other defines, by any path. A `mod`
//! declaration, a re-export and a method call are no imports, and test code does not count.

mod graph;
mod modules;

use std::fs;
use std::path::Path;

use graph::describe_cycles;

#[test]
fn no_crate_has_an_import_cycle() {
    let workspace = Path::new(env!("CARGO_MANIFEST_DIR")).parent().unwrap();
    let crates = fs::read_dir(workspace.join("crates")).unwrap();
    let mut packages: Vec<_> = crates.map(|entry| entry.unwrap().path()).collect();
    packages.extend([workspace.join("fuzz"), workspace.join("xtask")]);
    packages.sort();
    let mut report = String::new();
    for package in packages {
        let root_files = ["src/lib.rs", "src/main.rs"].map(|name| package.join(name));
        for root_file in root_files.iter().filter(|file| file.exists()) {
            let lines = describe_cycles(root_file);
            if !lines.is_empty() {
                report += &format!("\n{}:\n  {}", root_file.display(), lines.join("\n  "));
            }
        }
    }
    assert!(
        report.is_empty(),
        "these imports form cycles; move the shared items to a file that both can import:{report}"
    );
}

fn describe_cycles_in_files(files: &[(&str, &str)]) -> Vec<String> {
    let directory = tempfile::tempdir().unwrap();
    for (name, text) in files {
        let file = directory.path().join(name);
        fs::create_dir_all(file.parent().unwrap()).unwrap();
        fs::write(file, text).unwrap();
    }
    describe_cycles(&directory.path().join("lib.rs"))
}

#[test]
fn every_form_of_path_leads_to_the_defining_file() {
    for import in [
        "use crate::b::inner::B;",
        "use super::{b::{self}}; type T = b::B;",
        "use crate::Renamed;",
        "use crate::b::*; type T = B;",
        "fn f() { crate::b::B::new(); }",
        "fn f() { assert!(x.y == (crate::Renamed)); }",
        "mod inline { use super::super::Renamed as _; }",
        "pub use crate::b::B; type T = Vec<B>;",
    ] {
        let lines = describe_cycles_in_files(&[
            ("lib.rs", "mod a; mod b; pub use b::B as Renamed;"),
            ("a.rs", &format!("pub struct A; {import}")),
            ("b/mod.rs", "pub mod inner; pub use self::inner::*;"),
            ("b/inner.rs", "pub struct B(crate::a::A);"),
        ]);
        let expected = ["a.rs -> b/inner.rs: B", "b/inner.rs -> a.rs: A"];
        assert_eq!(lines, expected, "{import}");
    }
}

#[test]
fn only_the_imports_on_a_cycle_are_reported() {
    let lines = describe_cycles_in_files(&[
        ("lib.rs", "mod a; mod b; mod c; fn f() { a::a() }"),
        ("a.rs", "pub fn a() { crate::b::b(); crate::c::c() }"),
        ("b.rs", "pub fn b() { crate::f() }"),
        ("c.rs", "pub fn c() {}"),
    ]);
    let expected = ["a.rs -> b.rs: b", "b.rs -> lib.rs: f", "lib.rs -> a.rs: a"];
    assert_eq!(lines, expected);
}

#[test]
fn reexports_tests_and_other_crates_are_no_imports() {
    for parent in [
        "pub use child::Child;",
        "#[cfg(test)] mod tests { use super::child::Child; }",
        "#[test] fn f() { child::Child; }",
        "use other::Child; type T = Child;",
    ] {
        let lines = describe_cycles_in_files(&[
            ("lib.rs", &format!("mod child; struct Parent; {parent}")),
            ("child.rs", "pub struct Child(super::Parent);"),
        ]);
        assert!(lines.is_empty(), "{parent}: {lines:?}");
    }
}
