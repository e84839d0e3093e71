//! Recognizes an update that would reduce the output of a whole version to a part of one.

use cep_session::{Error, SchedulerClient, catalog};
use cep_store::worker::{OutputForm, StoredRequest};

use super::Query;

/// Returns whether the update of `earlier` to `request` drops a part of a whole version. Paths or globs that
/// merely matched every file may follow later versions, unless they now omit a file that still exists.
pub(super) async fn is_mirror_reduced(
    client: &SchedulerClient,
    earlier: &StoredRequest,
    request: &StoredRequest,
) -> Result<bool, Error> {
    if earlier.form == OutputForm::Packed
        || !earlier.is_whole_version()
        || request.is_whole_version()
    {
        return Ok(false);
    }
    if has_root_key(client, earlier) {
        return Ok(true);
    }
    let files = request.layout.files();
    let names = earlier.layout.files().iter().map(|file| &file.name);
    let is_omitted = |name: &&String| files.binary_search_by(|it| it.name.cmp(name)).is_err();
    let omitted_names = Vec::from_iter(names.filter(is_omitted).cloned());
    if omitted_names.is_empty() {
        return Ok(false);
    }
    let resolution = catalog::resolve(client, &request.layout.version().name, &omitted_names);
    let mut entries = resolution.await?.entries.into_iter().flatten();
    Ok(entries.any(|entry| entry.length.is_some()))
}

/// Returns whether `stored` has no path, or a usual spelling of the root. Its key is only a hash.
fn has_root_key(client: &SchedulerClient, stored: &StoredRequest) -> bool {
    let name = &stored.layout.version().name;
    let alias = format!("{}@latest", name.get_dataset()).parse().ok();
    alias.into_iter().chain([name.clone()]).any(|version| {
        let roots = [None, Some(""), Some("."), Some("./"), Some("/"), Some("/.")];
        roots.into_iter().any(|root| {
            let query = Query {
                version: version.clone(),
                paths: Vec::from_iter(root.map(str::to_owned)),
                patterns: Vec::new(),
            };
            stored.key == query.compute_alias_key(client, &[], name)
        })
    })
}
