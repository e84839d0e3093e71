//! Resolves the paths in a crate to the files that define their items, and finds the cycles.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use petgraph::algo::kosaraju_scc;
use petgraph::graph::DiGraph;

use crate::modules::{Modules, Segments, parse_crate};

/// The longest chain of re-exports and globs. It ends the search through globs that import each other.
const MAX_DEPTH: usize = 8;

enum Target {
    Module(Segments),
    Item { module: Segments, name: String },
}

/// Returns `None` unless `path`, written in `module`, leads to something in this crate.
fn resolve_path(
    modules: &Modules,
    module: &[String],
    path: &[String],
    depth: usize,
) -> Option<Target> {
    let mut current = module.to_vec();
    for (index, segment) in path.iter().enumerate() {
        match segment.as_str() {
            "crate" => current.clear(),
            "super" => _ = current.pop(),
            "self" => {}
            name => match resolve_name(modules, &current, name, index + 1 == path.len(), depth)? {
                Target::Module(next) => current = next,
                item => return Some(item),
            },
        }
    }
    Some(Target::Module(current))
}

/// A function may have the name of a module, so the last segment of a path prefers the item.
fn resolve_name(
    modules: &Modules,
    path: &[String],
    name: &str,
    is_last: bool,
    depth: usize,
) -> Option<Target> {
    let (module, child) = (&modules[path], [path, &[name.to_owned()]].concat());
    let is_bound = module.items.contains(name) || module.bindings.contains_key(name);
    if modules.contains_key(&child) && !(is_last && is_bound) {
        return Some(Target::Module(child));
    }
    if module.items.contains(name) {
        let (module, name) = (path.to_vec(), name.to_owned());
        return Some(Target::Item { module, name });
    }
    let depth = depth.checked_sub(1)?;
    if let Some(binding) = module.bindings.get(name) {
        return resolve_path(modules, path, binding, depth);
    }
    let mut globs = module.globs.iter().filter(|glob| glob[0] != name);
    globs.find_map(|glob| match resolve_path(modules, path, glob, depth)? {
        Target::Module(source) => resolve_name(modules, &source, name, is_last, depth),
        Target::Item { .. } => None,
    })
}

/// Returns the imports between the files of each cycle, one a line, such as `a.rs -> b.rs: B, f`.
pub fn describe_cycles(root_file: &Path) -> Vec<String> {
    let modules = parse_crate(root_file);
    let directory = root_file.parent().expect("a file has a directory");
    let files: BTreeSet<_> = modules.values().map(|module| &module.file).collect();
    let mut graph = DiGraph::<_, ()>::new();
    let nodes: BTreeMap<_, _> = (files.into_iter())
        .map(|file| {
            (
                file,
                graph.add_node(file.strip_prefix(directory).unwrap_or(file).display()),
            )
        })
        .collect();
    let mut imports = BTreeMap::<_, BTreeSet<String>>::new();
    for (path, importer) in &modules {
        for reference in &importer.references {
            let target = resolve_path(&modules, path, reference, MAX_DEPTH);
            if let Some(Target::Item { module, name }) = target
                && modules[&module].file != importer.file
            {
                let edge = (nodes[&importer.file], nodes[&modules[&module].file]);
                imports.entry(edge).or_default().insert(name);
            }
        }
    }
    for &(from, to) in imports.keys() {
        graph.add_edge(from, to, ());
    }
    let components = kosaraju_scc(&graph);
    let mut lines = Vec::new();
    for ((from, to), names) in imports {
        if (components.iter()).any(|it| it.contains(&from) && it.contains(&to)) {
            let names = Vec::from_iter(names).join(", ");
            lines.push(format!("{} -> {}: {names}", graph[from], graph[to]));
        }
    }
    lines
}
