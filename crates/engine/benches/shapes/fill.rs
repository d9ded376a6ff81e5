//! Filling one store at random, with a crash and cold reads at each of several sizes.

use std::fs;
use std::path::Path;
use std::time::Instant;

use rustix::fs::{Advice, fadvise};

use crate::trial::{Layout, Trial};

/// As in Quillbox, each large value comes with five small rows, and the index is a twentieth of the data.
const LAYOUT: Layout =
    Layout { prefix_bytes: 8, suffix_bytes: 0, value_bytes: 1600, small_rows_between: 5 };
const ROWS_IN_A_NOTE: u64 = LAYOUT.small_rows_between + 1;
const NOTE_BYTES: u64 = 1736;
const NOTES_IN_A_WRITE: u64 = 4000;
/// Multiplying by an odd number scatters the notes, and repeats none.
const SCATTER: u32 = 2_654_435_761;
const READS: u64 = 20_000;

fn first_row(note: u64) -> u64 {
    u64::from((note as u32).wrapping_mul(SCATTER)) * ROWS_IN_A_NOTE
}

pub fn run(trial: &mut Trial, folder: &Path, gigabytes: impl Iterator<Item = u64>) {
    let (mut notes, files) = (0, || fs::read_dir(folder.join("live")).unwrap().flatten());
    trial.layout = LAYOUT;
    for size in gigabytes {
        let (began, notes_before) = (Instant::now(), notes);
        while notes * NOTE_BYTES < size * 1_000_000_000 {
            let firsts = (notes..notes + NOTES_IN_A_WRITE).map(first_row);
            trial.write(&[], 0..0, &Vec::from_iter(firsts.flat_map(|it| it..it + ROWS_IN_A_NOTE)));
            notes += NOTES_IN_A_WRITE;
        }
        let rate =
            ((notes - notes_before) * NOTE_BYTES) as f64 / 1e6 / began.elapsed().as_secs_f64();
        trial.crash();
        let file_bytes: u64 = files().map(|it| it.metadata().unwrap().len()).sum();
        for file in files() {
            fadvise(fs::File::open(file.path()).unwrap(), 0, None, Advice::DontNeed).unwrap();
        }
        trial.phase("open", 1, |trial| trial.open());
        let mut read = |name, count, at_once| {
            let rows = Vec::from_iter(trial.draw(count, notes).into_iter().map(first_row));
            trial.phase(name, count, |trial| rows.chunks(at_once).for_each(|it| trial.get(it)));
        };
        read("first gets, one at a time", READS / 20, 1);
        read("further gets, 16 at a time", READS, usize::MAX);
        let status = fs::read_to_string("/proc/self/status").unwrap();
        let peak = status.lines().find_map(|it| it.strip_prefix("VmHWM:")).unwrap().trim();
        println!(
            "{size} GB: {rate:.0} MB/s, {:.1} GB of files, at most {peak} of memory",
            file_bytes as f64 / 1e9
        );
        trial.print_phases("");
    }
}
