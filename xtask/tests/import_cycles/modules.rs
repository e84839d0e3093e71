//! Parses the modules of a crate, without their test code.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

use proc_macro2::{TokenStream, TokenTree};
use syn::visit::{self, Visit};
use syn::{Attribute, Item, ItemUse, UseTree, Visibility};

/// The segments of a path such as `super::pool::Pool`.
pub type Segments = Vec<String>;

/// The modules of a crate, by their paths from its root.
pub type Modules = BTreeMap<Segments, Module>;

#[derive(Default)]
pub struct Module {
    pub file: PathBuf,
    /// The names of the items that it defines.
    pub items: BTreeSet<String>,
    /// The paths of its `use` declarations, by the names that they bind.
    pub bindings: BTreeMap<String, Segments>,
    pub globs: Vec<Segments>,
    /// The paths that its code and its private `use` declarations contain.
    pub references: BTreeSet<Segments>,
}

pub fn parse_crate(root_file: &Path) -> Modules {
    let mut modules = Modules::new();
    let directory = root_file.parent().expect("a file has a directory");
    let items = parse_file(root_file);
    add_module(&mut modules, Vec::new(), root_file, directory, &items);
    modules
}

fn parse_file(file: &Path) -> Vec<Item> {
    let text = std::fs::read_to_string(file).unwrap_or_else(|error| panic!("{file:?}: {error}"));
    let parsed = syn::parse_file(&text).unwrap_or_else(|error| panic!("{file:?}: {error}"));
    parsed.items
}

/// Adds the module of `items` and its descendants, whose files are in `directory`.
fn add_module(
    modules: &mut Modules,
    path: Segments,
    file: &Path,
    directory: &Path,
    items: &[Item],
) {
    let mut module = Module {
        file: file.to_owned(),
        ..Module::default()
    };
    for item in items {
        let (name, attributes) = get_header(item);
        if attributes.iter().any(is_test_attribute) {
            continue;
        }
        let Item::Mod(child) = item else {
            module.items.extend(name.map(ToString::to_string));
            module.visit_item(item);
            continue;
        };
        let name = child.ident.to_string();
        let directory = directory.join(&name);
        let path = [path.as_slice(), &[name]].concat();
        if let Some((_, items)) = &child.content {
            add_module(modules, path, file, &directory, items);
        } else if !attributes.iter().any(|it| it.path().is_ident("path")) {
            let file = Some(directory.with_extension("rs")).filter(|file| file.exists());
            let file = file.unwrap_or_else(|| directory.join("mod.rs"));
            add_module(modules, path, &file, &directory, &parse_file(&file));
        }
    }
    modules.insert(path, module);
}

fn get_header(item: &Item) -> (Option<&syn::Ident>, &[Attribute]) {
    match item {
        Item::Const(item) => (Some(&item.ident), &item.attrs),
        Item::Enum(item) => (Some(&item.ident), &item.attrs),
        Item::Fn(item) => (Some(&item.sig.ident), &item.attrs),
        Item::Impl(item) => (None, &item.attrs),
        Item::Macro(item) => (item.ident.as_ref(), &item.attrs),
        Item::Mod(item) => (Some(&item.ident), &item.attrs),
        Item::Static(item) => (Some(&item.ident), &item.attrs),
        Item::Struct(item) => (Some(&item.ident), &item.attrs),
        Item::Trait(item) => (Some(&item.ident), &item.attrs),
        Item::Type(item) => (Some(&item.ident), &item.attrs),
        Item::Use(item) => (None, &item.attrs),
        _ => (None, &[]),
    }
}

fn is_test_attribute(attribute: &Attribute) -> bool {
    let last = attribute.path().segments.last();
    let is_test_condition = |name: syn::Ident| name == "test";
    last.is_some_and(|segment| segment.ident == "test")
        || attribute.path().is_ident("cfg") && attribute.parse_args().is_ok_and(is_test_condition)
}

impl Module {
    fn add_use_tree(&mut self, tree: &UseTree, mut path: Segments, is_reexport: bool) {
        let (name, alias) = match tree {
            UseTree::Name(leaf) => (&leaf.ident, None),
            UseTree::Rename(leaf) => (&leaf.ident, Some(leaf.rename.to_string())),
            UseTree::Glob(_) => return self.globs.push(path),
            UseTree::Path(prefix) => {
                path.push(prefix.ident.to_string());
                return self.add_use_tree(&prefix.tree, path, is_reexport);
            }
            UseTree::Group(group) => {
                for tree in &group.items {
                    self.add_use_tree(tree, path.clone(), is_reexport);
                }
                return;
            }
        };
        if name != "self" {
            path.push(name.to_string());
        }
        if !is_reexport {
            self.references.insert(path.clone());
        }
        let name = alias.unwrap_or_else(|| path[path.len() - 1].clone());
        self.bindings.insert(name, path);
    }

    /// Adds the paths among the arguments of a macro, which `syn` does not parse.
    fn add_token_paths(&mut self, tokens: TokenStream) {
        let (mut path, mut punctuation) = (Segments::new(), String::new());
        for token in tokens {
            match token {
                TokenTree::Punct(punct) => {
                    punctuation.push(punct.as_char());
                    continue;
                }
                TokenTree::Ident(_) if punctuation == "." => path.clear(),
                TokenTree::Ident(name) => {
                    if punctuation != "::" {
                        path.clear();
                    }
                    path.push(name.to_string());
                    self.references.insert(path.clone());
                }
                TokenTree::Group(group) => self.add_token_paths(group.stream()),
                TokenTree::Literal(_) => {}
            }
            punctuation.clear();
        }
    }
}

impl Visit<'_> for Module {
    fn visit_item_use(&mut self, item: &ItemUse) {
        let is_reexport = !matches!(item.vis, Visibility::Inherited);
        self.add_use_tree(&item.tree, Vec::new(), is_reexport);
    }

    fn visit_path(&mut self, path: &syn::Path) {
        let segments = path.segments.iter().map(|it| it.ident.to_string());
        self.references.insert(segments.collect());
        visit::visit_path(self, path);
    }

    fn visit_macro(&mut self, call: &syn::Macro) {
        self.add_token_paths(call.tokens.clone());
        self.visit_path(&call.path);
    }
}
