//! A real folder's files, on disks with each size of sector.
#![cfg(target_os = "linux")]

#[path = "../../engine/tests/volume/mod.rs"]
mod volume;

use bytes::Bytes;
use ledgerline_runtime::{BLOCK_BYTES, Disk, FolderState, real::Folder};
use volume::{SECTOR_SIZES, Volume};

fn on_each_disk(test: impl AsyncFn(Folder, &Volume, usize)) {
    for sector_bytes in SECTOR_SIZES {
        let Some(volume) = Volume::with_sectors(sector_bytes) else { continue };
        let folder = Folder::open(&volume.root()).unwrap();
        let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
        runtime.block_on(test(folder, &volume, sector_bytes));
    }
}

fn pattern(bytes: usize) -> Bytes {
    (0..bytes).map(|at| (at % 251) as u8).collect()
}

#[test]
fn a_block_is_whole_sectors_and_any_part_of_a_file_can_be_written_and_read() {
    on_each_disk(async |folder, _, sector_bytes| {
        let file = folder.create("file").await.unwrap();
        let block = file.block_bytes();
        assert_eq!(block, sector_bytes.max(BLOCK_BYTES));
        let ends =
            [0, block, 3 * block, 3 * block + 512, 4 * block, 4 * block + 4096, 6 * block + 7];
        let content = pattern(6 * block + 7);
        for part in ends.windows(2) {
            file.write(part[0] as u64, content.slice(part[0]..part[1])).await.unwrap();
        }
        for offset in [0, 1, 511, block - 1, block, 6 * block, content.len(), 9 * block] {
            for len in [0, 1, 512, block, 2 * block + 1, usize::MAX] {
                let rest = content.get(offset..).unwrap_or_default();
                let expected = &rest[..len.min(rest.len())];
                assert!(file.read(offset as u64, len).await.unwrap() == expected);
                assert!(file.read_uncached(offset as u64, len).await.unwrap() == expected);
            }
        }
    });
}

/// What the volume's device has read.
fn bytes_read(volume: &Volume) -> usize {
    let device = std::os::unix::fs::MetadataExt::dev(&volume.root().metadata().unwrap());
    let (major, minor) = (rustix::fs::major(device), rustix::fs::minor(device));
    let counts = std::fs::read_to_string(format!("/sys/dev/block/{major}:{minor}/stat")).unwrap();
    512 * counts.split_whitespace().nth(2).unwrap().parse::<usize>().unwrap()
}

#[test]
fn an_uncached_read_takes_from_the_device_what_was_asked_for_and_no_more() {
    const SPAN_BYTES: usize = 1_000_000;
    const SPANS: usize = 16;
    on_each_disk(async |folder, volume, _| {
        let file = folder.create("file").await.unwrap();
        file.write(0, pattern(2 * SPANS * SPAN_BYTES)).await.unwrap();
        let before = bytes_read(volume);
        for span in 0..SPANS {
            file.read_uncached((span * SPAN_BYTES) as u64, SPAN_BYTES).await.unwrap();
        }
        let (read, asked) = (bytes_read(volume) - before, SPANS * SPAN_BYTES);
        assert!((asked..asked * 21 / 20).contains(&read), "{read} bytes were read for {asked}");
    });
}

#[test]
fn only_open_files_are_put_back_and_later_writes_reach_them() {
    on_each_disk(async |folder, volume, _| {
        let path = |name: &str| volume.root().join(name);
        let (_sentinel, file) =
            (folder.create("sentinel").await.unwrap(), folder.create("spare").await.unwrap());
        folder.rename("spare", "file").await.unwrap();
        let again = folder.open("file").await.unwrap();
        let _removed = folder.create("removed").await.unwrap();
        folder.remove("removed").await.unwrap();
        folder.create("closed").await.unwrap();
        file.write(0, "one".into()).await.unwrap();
        ["file", "closed"].iter().for_each(|name| std::fs::remove_file(path(name)).unwrap());

        assert_eq!(folder.put_back_files("sentinel").await.unwrap(), FolderState::Whole);
        file.write(3, " two".into()).await.unwrap();
        again.write(7, " three".into()).await.unwrap();
        assert_eq!(folder.list().await.unwrap(), ["file", "sentinel"]);
        assert_eq!(std::fs::read(path("file")).unwrap(), b"one two three");

        ["file", "sentinel"].iter().for_each(|name| std::fs::remove_file(path(name)).unwrap());
        assert_eq!(folder.put_back_files("sentinel").await.unwrap(), FolderState::Erased);
        assert!(folder.list().await.unwrap().is_empty());
    });
}

#[test]
fn a_file_that_is_moved_away_and_back_has_every_write() {
    on_each_disk(async |folder, volume, _| {
        let path = |name: &str| volume.root().join(name);
        let file = folder.create("file").await.unwrap();
        std::fs::create_dir(path("away")).unwrap();
        std::fs::rename(path("file"), path("away/file")).unwrap();
        folder.put_back_files("sentinel").await.unwrap();
        file.write(0, "one".into()).await.unwrap();
        std::fs::rename(path("away/file"), path("file")).unwrap();
        assert_eq!(std::fs::read(path("file")).unwrap(), b"one");

        // Two names of one file do not rename each other, so it can come back once more, after it has been reused.
        folder.rename("file", "reused").await.unwrap();
        file.write(0, "two".into()).await.unwrap();
        std::fs::rename(path("away/file"), path("file")).unwrap();
        assert_eq!(folder.list().await.unwrap(), ["file", "reused"]);
        folder.remove("file").await.unwrap();
        assert_eq!(std::fs::read(path("reused")).unwrap(), b"two");
    });
}

#[test]
fn a_file_that_is_renamed_within_its_folder_is_left_with_its_own_name_only() {
    on_each_disk(async |folder, volume, _| {
        let path = |name: &str| volume.root().join(name);
        let file = folder.create("file").await.unwrap();
        std::fs::rename(path("file"), path("file.bak")).unwrap();
        folder.put_back_files("sentinel").await.unwrap();
        file.write(0, "one".into()).await.unwrap();
        assert_eq!(folder.list().await.unwrap(), ["file"]);
        assert_eq!(std::fs::read(path("file")).unwrap(), b"one");
    });
}

#[test]
fn a_file_that_is_replaced_by_a_symbolic_link_to_it_is_listed() {
    on_each_disk(async |folder, volume, _| {
        let path = |name: &str| volume.root().join(name);
        let file = folder.create("file").await.unwrap();
        std::fs::create_dir(path("away")).unwrap();
        std::fs::rename(path("file"), path("away/file")).unwrap();
        std::os::unix::fs::symlink(path("away/file"), path("file")).unwrap();
        std::os::unix::fs::symlink(path("away"), path("folder")).unwrap();
        folder.put_back_files("sentinel").await.unwrap();
        file.write(0, "one".into()).await.unwrap();
        drop(file);
        assert_eq!(folder.list().await.unwrap(), ["file"]);
        assert_eq!(folder.open("file").await.unwrap().read(0, 9).await.unwrap(), "one");
    });
}

#[test]
fn a_file_with_a_second_link_is_renamed_without_room_for_a_copy() {
    on_each_disk(async |folder, volume, _| {
        let path = |name: &str| volume.root().join(name);
        let _open = folder.create("spare").await.unwrap();
        std::fs::File::create(path("spare")).unwrap().set_len(folder.free_bytes()).unwrap();
        std::fs::hard_link(path("spare"), path("link")).unwrap();
        folder.rename("spare", "reused").await.unwrap();
    });
}

#[test]
fn a_file_that_takes_the_name_of_an_open_one_is_set_aside() {
    on_each_disk(async |folder, volume, _| {
        let path = |name: &str| volume.root().join(name);
        let file = folder.create("file").await.unwrap();
        std::fs::write(path("stale"), "stale").unwrap();
        std::fs::rename(path("stale"), path("file")).unwrap();
        file.write(0, "one".into()).await.unwrap();
        folder.put_back_files("sentinel").await.unwrap();
        let names = folder.list().await.unwrap();
        let contents = names.iter().map(|name| std::fs::read_to_string(path(name)).unwrap());
        assert_eq!(Vec::from_iter(contents), ["stale", "one"]);
        assert!(names[0].starts_with("displaced-") && names[1] == "file", "{names:?}");
    });
}

#[test]
fn a_file_for_which_there_is_no_room_keeps_no_other_from_being_put_back() {
    on_each_disk(async |folder, volume, _| {
        let names = ["large", "small"];
        let _open = [folder.create(names[0]).await, folder.create(names[1]).await];
        let large = std::fs::File::create(volume.root().join("large")).unwrap();
        large.set_len(folder.free_bytes()).unwrap();
        names.iter().for_each(|name| std::fs::remove_file(volume.root().join(name)).unwrap());
        assert!(folder.put_back_files("sentinel").await.is_err());
        assert_eq!(folder.list().await.unwrap(), ["small"]);
    });
}

#[test]
fn a_copy_that_a_crash_has_left_unfinished_is_deleted() {
    on_each_disk(async |_, volume, _| {
        let draft = volume.root().join("inner/being-put-back");
        std::fs::create_dir(volume.root().join("inner")).unwrap();
        std::fs::write(&draft, "a user's value").unwrap();
        Folder::open(&volume.root().join("inner")).unwrap();
        assert!(!draft.exists());
    });
}
