//! Paths within a version on the command line: as arguments, in `cep://` URLs, and as globs.

use std::str::FromStr;

use cep_layout::{LayoutError, VersionName};
use cep_messages::catalog::PathEntry;
use cep_peer::{Error, SchedulerClient, catalog};
use glob::{MatchOptions, Pattern, PatternError};

const URL_PREFIX: &str = "cep://";
const WILDCARDS: [char; 3] = ['*', '?', '['];
/// As in a shell, a wildcard matches neither a slash nor the dot of a hidden name.
const MATCH_OPTIONS: MatchOptions = MatchOptions {
    case_sensitive: true,
    require_literal_separator: true,
    require_literal_leading_dot: true,
};

/// `[cep://]NAME@VERSION[/PATH]`. As in Python, the path is not percent-encoded.
#[derive(Clone, Debug)]
pub struct VersionUrl {
    pub version: VersionName,
    path: Option<String>,
}

impl FromStr for VersionUrl {
    type Err = LayoutError;

    fn from_str(text: &str) -> Result<Self, LayoutError> {
        let text = text.strip_prefix(URL_PREFIX).unwrap_or(text);
        let (version, path) = text.split_once('/').unwrap_or((text, ""));
        Ok(Self {
            version: version.parse()?,
            path: (!path.is_empty()).then(|| path.to_owned()),
        })
    }
}

impl VersionUrl {
    /// Returns its own path, if any, and those of the `arguments` that follow it.
    pub fn list_paths(&self, arguments: &[String]) -> Result<Vec<String>, Error> {
        let convert = |argument: &String| {
            if !argument.starts_with(URL_PREFIX) {
                return match &self.path {
                    None => Ok(argument.clone()),
                    Some(path) => Err(Error::invalid(format_args!(
                        "it is unclear whether {argument:?} is relative to {path:?}; pass {URL_PREFIX} \
                         URLs only, or {} and then paths",
                        self.version
                    ))),
                };
            }
            match argument.parse().map_err(Error::invalid)? {
                Self { version, path } if version == self.version => Ok(path.unwrap_or_default()),
                _ => Err(Error::invalid(format_args!(
                    "{argument:?} is not in version {}; a command reads one version",
                    self.version
                ))),
            }
        };
        let own_path = self.path.iter().cloned().map(Ok);
        own_path.chain(arguments.iter().map(convert)).collect()
    }
}

pub fn has_wildcard(path: &str) -> bool {
    path.contains(WILDCARDS)
}

/// Returns the files and directories that `glob` matches, without those inside a matching directory.
/// Returns `None` if it is no glob: it has no wildcard, or is the name of a file or directory.
/// Likewise, its leading components are no pattern if they name a directory.
pub async fn match_glob(
    client: &SchedulerClient,
    version: &VersionName,
    glob: &str,
) -> Result<Option<Vec<PathEntry>>, Error> {
    // The entries of a listing have this form, and are matched after the length of their directory.
    let components = glob.split('/').filter(|name| !matches!(*name, "" | "."));
    let path = &Vec::from_iter(components).join("/");
    let Some(wildcard_index) = path.find(WILDCARDS) else {
        return Ok(None);
    };
    // The path and its ancestors, up to the first one without a wildcard.
    let mut candidates = Vec::new();
    let ancestor_ends = path.rmatch_indices('/').map(|(index, _)| index + 1);
    for end in [path.len()].into_iter().chain(ancestor_ends).chain([0]) {
        candidates.push(path[..end].to_owned());
        if end <= wildcard_index {
            break;
        }
    }
    let resolution = catalog::resolve(client, version, &candidates).await?;
    if let [Some(_), ..] = &resolution.entries[..] {
        return Ok(None);
    }
    let is_directory =
        |entry: &Option<PathEntry>| matches!(entry, Some(PathEntry { length: None, .. }));
    let (directory, entries) = match resolution.entries.iter().position(is_directory) {
        Some(index) => {
            let (id, directory) = (
                resolution.version.get_catalog_id(),
                candidates[index].as_str(),
            );
            let is_recursive = path[directory.len()..].contains('/');
            (
                directory,
                catalog::list_directory(client, id, directory, is_recursive).await?,
            )
        }
        None => ("", Vec::new()),
    };
    let describe = |cause: &dyn std::fmt::Display| {
        Error::invalid(format_args!(
            "version {version} has no file or directory {glob:?}, {cause}"
        ))
    };
    let pattern = compile_glob(&path[directory.len()..])
        .map_err(|error| describe(&format_args!("and it is no valid glob: {}", error.msg)))?;
    let mut matches = select_matches(entries, directory.len(), &pattern);
    if glob.ends_with('/') {
        matches.retain(|entry| entry.length.is_none());
    }
    match matches.is_empty() {
        true => Err(describe(&"and none that matches it")),
        false => Ok(Some(matches)),
    }
}

/// In a [`Pattern`], the star of `*.nc` can be empty and so match the hidden name `.nc`. That of a shell cannot.
fn compile_glob(glob: &str) -> Result<Pattern, PatternError> {
    Pattern::new(&format!("/{}", convert_brackets(glob)?).replace("/*.", "/?*.")[1..])
}

/// A [`Pattern`] takes the `^` of `[^a]`, and the class in `[[:digit:]]`, for plain members of the set.
fn convert_brackets(glob: &str) -> Result<String, PatternError> {
    let (mut converted, mut rest) = (String::new(), glob);
    while let Some((before, set)) = rest.split_once('[') {
        let members = set.strip_prefix(['!', '^']);
        converted.extend([before, if members.is_some() { "[!" } else { "[" }]);
        let members = members.unwrap_or(set);
        // A leading bracket is a member.
        let end = (members.char_indices().skip(1)).find(|&(_, character)| character == ']');
        let (members, after) = members.split_at(end.map_or(members.len(), |(index, _)| index));
        let is_class =
            |delimiter| members.ends_with(delimiter) && members.contains(&format!("[{delimiter}"));
        if [':', '=', '.'].into_iter().any(is_class) {
            return Err(PatternError {
                pos: converted.len(),
                msg: "classes such as [[:digit:]] are not supported; use a range such as [0-9]",
            });
        }
        converted += members;
        rest = after;
    }
    Ok(converted + rest)
}

/// Selects those of the sorted `entries`, or of their ancestors, whose paths match `pattern` after
/// `prefix_length` bytes.
fn select_matches(
    entries: Vec<PathEntry>,
    prefix_length: usize,
    pattern: &Pattern,
) -> Vec<PathEntry> {
    let mut matches: Vec<PathEntry> = Vec::new();
    for mut entry in entries {
        let name = &entry.path[prefix_length..];
        let mut ends = name
            .match_indices('/')
            .map(|(index, _)| index)
            .chain([name.len()]);
        let Some(end) = ends.find(|&end| pattern.matches_with(&name[..end], MATCH_OPTIONS)) else {
            continue;
        };
        if end < name.len() {
            entry.path.truncate(prefix_length + end);
            entry.length = None;
        }
        match matches.last_mut() {
            Some(last) if last.path == entry.path => last.files.end = entry.files.end,
            _ => matches.push(entry),
        }
    }
    matches
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_leading_dot_matches_a_hidden_name() {
        for (glob, name, expected) in [
            ("*.*", ".zattrs", false),
            ("*.*", "a.nc", true),
            ("**/*.nc", "d/.nc", false),
            ("**/*.nc", "d/a.nc", true),
            ("a*.nc", "a.nc", true),
            (".*", ".zattrs", true),
        ] {
            let is_match = compile_glob(glob)
                .unwrap()
                .matches_with(name, MATCH_OPTIONS);
            assert_eq!(is_match, expected, "{glob} and {name}");
        }
    }

    #[test]
    fn sets_are_negated_as_in_a_shell_and_classes_are_refused() {
        for (glob, expected) in [
            ("[^a]", "b^[]"),
            ("[!a]", "b^[]"),
            ("[a^]", "a^"),
            ("[[^]", "^["),
            ("[^]a]", "b^["),
            ("[!^]", "ab[]"),
        ] {
            let pattern = compile_glob(glob).unwrap();
            let matches = "ab^[]"
                .chars()
                .filter(|name| pattern.matches(&name.to_string()));
            assert_eq!(String::from_iter(matches), expected, "{glob}");
        }
        for glob in ["[[:digit:]].nc", "[a[:upper:]]", "[^[=a=]]", "[a", "[^"] {
            assert!(compile_glob(glob).is_err(), "{glob}");
        }
    }
}
