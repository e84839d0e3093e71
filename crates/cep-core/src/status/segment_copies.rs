//! Counts the copies of each byte of a segment of which some holder serves parts of cells.

use std::ops::Range;

use cep_layout::{CellId, Extent, LayoutError, Manifest, RangeSet, SegmentId};
use cep_messages::admin::Availability;
use cep_messages::dispatch::Holdings;
use cep_messages::repair::MAX_COPY_COUNT;
use cep_messages::replication::FileIdentity;

use crate::counting::{Evidence, FileUse, discount_views, select_counted_units};

/// Copies that consist of parts are counted up to this number, which bounds the work per holder. It
/// exceeds every target, so that repair sees a surplus.
const MAX_PARTIAL_COPY_COUNT: usize = MAX_COPY_COUNT as usize + 1;

/// A holder of a segment, with those of its files that another holder may publish too.
pub(super) struct SegmentHolder<'a> {
    pub holdings: &'a Holdings,
    pub files: Vec<FileIdentity>,
}

/// The extents are sets of file offsets. They may include the gaps of a strided segment.
pub(super) struct SegmentCopies {
    segment: Extent,
    /// The durable copies of the whole segment.
    whole_copy_count: usize,
    /// The entry `n` has the offsets with at most `n` further durable copies.
    scarce: [Extent; MAX_PARTIAL_COPY_COUNT],
    /// The offsets that no holder is known to serve, even from memory.
    pub unserved: Extent,
    /// The offsets that certainly have no copy, those with none on a disk, and those with at most one.
    pub lost: Extent,
    not_durable: Extent,
    not_replicated: Extent,
    /// The offsets with at most one known copy to which an incomplete announcement may add one.
    unknown: Extent,
}

impl SegmentCopies {
    /// Combines the announcements of the holders of `segment`.
    pub fn new(manifest: &Manifest, segment: SegmentId, holders: &[SegmentHolder]) -> Self {
        let extent = manifest.get_segment_extent(segment);
        let everything = Extent::from(extent.bounds());
        let create_unknown = || Self {
            segment: extent.clone(),
            whole_copy_count: 0,
            scarce: std::array::from_fn(|_| everything.clone()),
            unserved: everything.clone(),
            lost: Extent::EMPTY,
            not_durable: Extent::EMPTY,
            not_replicated: Extent::EMPTY,
            unknown: everything.clone(),
        };
        let copies = create_unknown().add_holders(manifest, segment, holders);
        copies.unwrap_or_else(|_| create_unknown())
    }

    fn add_holders(
        mut self,
        manifest: &Manifest,
        segment: SegmentId,
        holders: &[SegmentHolder],
    ) -> Result<Self, LayoutError> {
        let (mut unlisted, mut unidentified) = (Extent::EMPTY, Extent::EMPTY);
        let everything = Extent::from(self.segment.bounds());
        let is_omitted = |holder: &&SegmentHolder| {
            let omitted = &holder.holdings.published_files.omitted_segments;
            omitted.contains(segment.into())
        };
        let identified = holders.iter().filter(|holder| !is_omitted(holder));
        let holders = Vec::from_iter(identified.chain(holders.iter().filter(is_omitted)));
        let (mut copies, mut files) = (Vec::new(), Vec::new());
        for (index, holder) in holders.iter().enumerate() {
            let holdings = holder.holdings;
            let unserved = list_unserved_offsets(manifest, segment, holdings);
            self.unserved = self.unserved.intersect(&unserved)?;
            if holdings.unlisted_segments.contains(segment.into()) {
                unlisted = unlisted.union(&unserved)?;
            }
            let is_volatile = holdings.volatile_segments.contains(segment.into());
            copies.push(Evidence::Durable(match is_volatile {
                true => Extent::EMPTY,
                false => everything.subtract(&unserved)?,
            }));
            files.extend(holder.files.iter().map(|&file| FileUse {
                file,
                copy: index,
                units: everything.clone(),
            }));
        }
        files.sort_by_key(|it| (it.file.inode, it.copy));
        let mut counted = select_counted_units(copies, files.into_iter())?;
        let is_view = |it: &&SegmentHolder| it.holdings.view_segments.contains(segment.into());
        if holders.iter().any(is_view) {
            let views = holders.iter().map(|holder| match is_view(holder) {
                true => everything.clone(),
                false => Extent::EMPTY,
            });
            discount_views(&mut counted, &Vec::from_iter(views))?;
        }
        for (holder, served) in holders.into_iter().zip(counted) {
            if served.is_empty() {
                continue;
            }
            let mut unserved = everything.subtract(&served)?;
            if is_omitted(&holder) {
                // It is a known copy only where there is no other.
                let duplicates = match self.whole_copy_count {
                    0 => served.subtract(&self.scarce[0])?,
                    _ => served,
                };
                unserved = unserved.union(&duplicates)?;
                unidentified = unidentified.union(&duplicates)?;
            }
            if unserved.is_empty() {
                self.whole_copy_count += 1;
                continue;
            }
            for count in (0..MAX_PARTIAL_COPY_COUNT).rev() {
                let fewer = self.scarce[..count]
                    .last()
                    .unwrap_or(&Extent::EMPTY)
                    .clone();
                self.scarce[count] = self.scarce[count].intersect(&unserved)?.union(&fewer)?;
            }
        }
        let select_scarce = |copy_count: usize| match copy_count.checked_sub(self.whole_copy_count)
        {
            Some(index) => self.scarce[index].clone(),
            None => Extent::EMPTY,
        };
        self.lost = self.unserved.subtract(&unlisted)?;
        self.not_durable = select_scarce(0).subtract(&unlisted)?;
        let uncertain = unlisted.union(&unidentified)?;
        self.not_replicated = select_scarce(1).subtract(&uncertain)?;
        self.unknown = select_scarce(1).intersect(&uncertain)?;
        Ok(self)
    }

    /// Returns the availability of the segment's bytes in `window`, and their fewest known copies.
    pub fn count_copies(&self, window: Range<u64>) -> (Availability, u32) {
        let count = |offsets: &Extent| self.count_bytes(offsets, window.clone());
        let (lost_bytes, not_durable_bytes) = (count(&self.lost), count(&self.not_durable));
        let availability = Availability {
            single_copy_bytes: count(&self.not_replicated) - not_durable_bytes,
            unavailable_bytes: lost_bytes,
            volatile_bytes: not_durable_bytes - lost_bytes,
            unknown_bytes: count(&self.unknown),
        };
        let levels = self.scarce.iter().take_while(|offsets| count(offsets) == 0);
        (
            availability,
            (self.whole_copy_count + levels.count()) as u32,
        )
    }

    /// Iterates over the numbers of known durable copies, each with the size of the bytes that have it.
    pub fn iter_levels(&self) -> impl Iterator<Item = (u32, u64)> {
        let totals = self.scarce.iter();
        let totals = totals.map(|offsets| self.count_bytes(offsets, self.segment.bounds()));
        let mut previous_total = 0;
        let sizes = (totals.chain([self.segment.byte_count()]))
            .map(move |total| total.saturating_sub(std::mem::replace(&mut previous_total, total)));
        (self.whole_copy_count as u32..)
            .zip(sizes)
            .filter(|&(_, byte_count)| byte_count > 0)
    }

    /// Returns the number of the segment's bytes at `offsets` in `window`.
    pub fn count_bytes(&self, offsets: &Extent, window: Range<u64>) -> u64 {
        if self.segment.is_contiguous() {
            return offsets.count_bytes(window);
        }
        let runs = offsets.iter_runs(window);
        runs.map(|run| self.segment.count_bytes(run)).sum()
    }
}

fn list_unserved_offsets(manifest: &Manifest, segment: SegmentId, holdings: &Holdings) -> Extent {
    let partial = &holdings.partial_segments;
    if let Ok(index) = partial.binary_search_by_key(&segment, |entry| entry.0) {
        return partial[index].1.clone();
    }
    let grid = manifest.get_cell_grid(segment);
    let cells = grid.get_cells();
    let damaged = (holdings.damaged_cells).iter_within(cells.start.into()..cells.end.into());
    let offsets = damaged.map(|cells| grid.get_offsets(cells.start as CellId..cells.end as CellId));
    Extent::from(&offsets.collect::<RangeSet>())
}
