//! What the protocol promises on a store that works: order, refusals, races, and damage.

use futures::future::join_all;
use gridshift_storage::{
    Claim, Error, Fence, FilePart, Problem, ProblemKind, ResultFile, part_bytes,
};

use crate::{
    job::{self, Documents, OTHER_REQUEST, REQUEST},
    place::{Ground, Place},
};

const CHUNK: &str = "t2m/c/0/1";
const RACES: u64 = 10;

/// Runs all `racers` as tasks of their own.
async fn race<T, F>(racers: impl Iterator<Item = F>) -> Vec<T>
where
    T: Send + 'static,
    F: Future<Output = T> + Send + 'static,
{
    join_all(racers.map(tokio::spawn)).await.into_iter().map(Result::unwrap).collect()
}

async fn finished(ground: &Ground) -> Place {
    let place = ground.place();
    job::run(place.dest.clone(), REQUEST, 1, 10).await.unwrap();
    place
}

async fn problems(place: &Place, deep: bool) -> Vec<(String, ProblemKind)> {
    let report = place.dest.verify(deep, &Documents).await.unwrap();
    assert_eq!(report.sub_shuffles[0].published, report.problems.is_empty());
    report.problems.into_iter().map(|Problem { key, kind }| (key, kind)).collect()
}

pub async fn nothing_is_visible_before_publish(ground: &Ground) {
    let place = ground.place();
    let claim = job::claim(&place.dest, 1).await;
    let manifest = job::prepare(&place.dest, claim, 0, 10).await;
    assert_eq!(place.dest.verify(false, &Documents).await.unwrap().missing, ["2019", "2020"]);

    let committed = place.dest.commit(claim, manifest.clone()).await.unwrap();
    let view = place.view().await;
    assert_eq!(view.manifests, [manifest]);
    assert!(view.objects.keys().eq(["t2m/zarr.json", "zarr.json"]));
    assert_eq!(problems(&place, false).await[1], (CHUNK.to_owned(), ProblemKind::Unpublished));

    place.dest.publish(&committed).await.unwrap();
    assert_eq!(place.get(CHUNK).await, Some(job::file(0, 1, 10).bytes));
    place.assert_swept().await;
    assert_eq!(
        place.dest.verify(true, &Documents).await.unwrap().to_string(),
        "incomplete: 1 of 2 sub-shuffles are committed\n  not committed: 2020\n  \
         Run the same request again to finish it."
    );
}

pub async fn a_resume_reuses_what_is_committed(ground: &Ground) {
    let place = ground.place();
    let first = job::claim(&place.dest, 1).await;
    job::lead(place.dest.clone(), first, 0, 10).await.unwrap();
    place.dest.close(first, &Documents).await.unwrap();
    place.delete("t2m/zarr.json").await;
    place.put("zarr.json", job::document("zarr.json", "edited")).await;

    assert_eq!(job::run(place.dest.clone(), REQUEST, 2, 20).await.unwrap(), [10, 20]);
    assert_eq!(
        place.assert_complete().await.objects["zarr.json"],
        job::document("zarr.json", "edited")
    );
    assert_eq!(job::claim(&place.dest, 1).await, first);
    assert_eq!(
        job::claim(&place.dest, 2).await,
        Claim { generation: 1, limits: job::LIMITS, ..first }
    );
}

pub async fn other_data_and_other_requests_are_refused(ground: &Ground) {
    let foreign = ground.place();
    foreign.dest.check(REQUEST).await.unwrap();
    assert!(foreign.dest.verify(false, &Documents).await.unwrap_err().is_refusal());
    assert_eq!(foreign.keys().await, [""; 0]);
    foreign.put("thesis/draft.tex", "irreplaceable").await;

    for (place, clue) in [(foreign, "thesis"), (finished(ground).await, "another request")] {
        let before = place.keys().await;
        let checked = place.dest.check(OTHER_REQUEST).await.unwrap_err();
        let claimed = job::run(place.dest.clone(), OTHER_REQUEST, 2, 20).await.unwrap_err();
        for error in [checked, claimed] {
            assert!(error.is_refusal() && error.to_string().contains(clue), "{error}");
        }
        assert_eq!(place.keys().await, before);
    }
}

pub async fn racing_requests_have_one_winner(ground: &Ground) {
    for _ in 0..RACES {
        let place = ground.place();
        let jobs = (0..8).map(|job| job::run(place.dest.clone(), job.into(), job, job));
        let (won, lost): (Vec<_>, Vec<_>) = race(jobs).await.into_iter().partition(Result::is_ok);
        assert!(lost.into_iter().all(|outcome| outcome.unwrap_err().is_refusal()));
        let [Ok(writers)] = &won[..] else { panic!("{won:?}") };
        let root = &place.assert_complete().await.objects["zarr.json"];
        assert_eq!(*root, job::document("zarr.json", writers[0]));
    }
}

pub async fn racing_jobs_get_a_generation_each(ground: &Ground) {
    for _ in 0..RACES {
        let place = ground.place();
        let mut claims = race((0..8).map(|job| {
            let dest = place.dest.clone();
            async move { job::claim(&dest, job / 2).await }
        }))
        .await;
        claims.dedup();
        claims.sort();
        let id = claims[0].id;
        assert_eq!(
            claims,
            [0, 1, 2, 3].map(|generation| Claim {
                id,
                generation,
                limits: job::LIMITS,
                max_contents_bytes: claims[0].max_contents_bytes,
                ..Claim::default()
            })
        );
    }
}

pub async fn racing_leaders_agree_on_one_manifest(ground: &Ground) {
    for _ in 0..RACES {
        let place = ground.place();
        let claim = job::claim(&place.dest, 1).await;
        let winners =
            race((0..8).map(|writer| job::lead(place.dest.clone(), claim, 0, writer))).await;
        let winner = place.view().await.manifests[0].write_id;
        assert!(winners.into_iter().all(|seen| seen.unwrap() == winner));
        assert_eq!(problems(&place, true).await, []);
    }
}

pub async fn racing_publishers_and_a_sweep_show_only_final_chunks(ground: &Ground) {
    let place = ground.place();
    let claim = job::claim(&place.dest, 1).await;
    let files: Vec<_> = (0..200).map(|index| job::file(0, index, 10)).collect();
    job::prepare(&place.dest, claim, 0, 99).await;
    let manifest = job::stage(&place.dest, claim, 0, 10, files.clone()).await.unwrap();
    let committed = place.dest.commit(claim, manifest).await.unwrap();

    let publishers = [0, 1, 2, 3].map(|racer| {
        let (dest, committed) = (place.dest.clone(), committed.clone());
        tokio::spawn(async move {
            match racer {
                0 => dest.close(claim, &Documents).await.map(drop),
                _ => dest.publish(&committed).await,
            }
        })
    });
    for file in files.iter().cycle().take_while(|_| publishers.iter().any(|p| !p.is_finished())) {
        assert!(place.get(&file.key).await.is_none_or(|bytes| bytes == file.bytes));
        tokio::task::yield_now().await;
    }
    for publisher in publishers {
        publisher.await.unwrap().unwrap();
    }
    assert_eq!(problems(&place, true).await, []);
    place.assert_swept().await;
}

pub async fn a_newer_job_fences_slots_that_it_never_opens(ground: &Ground) {
    let place = ground.place();
    let old = job::claim(&place.dest, 1).await;
    let manifest = job::prepare(&place.dest, old, 0, 10).await;
    let new = job::claim(&place.dest, 2).await;
    let committing = place.dest.commit(old, manifest).await.unwrap_err();
    let opening = place.dest.open(old, 1).await.unwrap_err();
    for error in [committing, opening] {
        assert!(matches!(error, Error::Fenced { fence: Fence::Superseded, .. }), "{error}");
    }

    // The older job's end leaves the newer one alone.
    let manifest = job::prepare(&place.dest, new, 0, 20).await;
    assert_eq!(place.dest.close(old, &Documents).await.unwrap(), []);
    place.dest.commit(new, manifest).await.unwrap();
    assert_eq!(job::run(place.dest.clone(), REQUEST, 2, 30).await.unwrap(), [20, 30]);
}

pub async fn a_late_writer_cannot_change_a_committed_file(ground: &Ground) {
    let place = ground.place();
    let claim = job::claim(&place.dest, 1).await;
    let manifest = job::prepare(&place.dest, claim, 0, 10).await;
    let committed = place.dest.commit(claim, manifest).await.unwrap();
    for _ in 0..2 {
        place.dest.stage(claim, 0, 10, job::file(0, 1, 11)).await.unwrap();
        place.dest.publish(&committed).await.unwrap();
        assert_eq!(place.get(CHUNK).await, Some(job::file(0, 1, 10).bytes));
    }
}

pub async fn a_staged_file_cut_short_is_never_published(ground: &Ground) {
    let place = ground.place();
    let claim = job::claim(&place.dest, 1).await;
    let manifest = job::prepare(&place.dest, claim, 0, 10).await;
    let name = format!("{:016x}", manifest.files[1].checksum);
    let staged = place.keys().await.into_iter().find(|key| key.ends_with(&name)).unwrap();
    place.put(&staged, "cut short").await;
    let committed = place.dest.commit(claim, manifest).await.unwrap();
    assert!(matches!(place.dest.publish(&committed).await, Err(Error::DamagedResult { .. })));
    assert_eq!(place.get(CHUNK).await, None);
}

pub async fn a_late_writer_leaves_nothing_in_a_dest_that_was_deleted_and_used_again(
    ground: &Ground,
) {
    let place = ground.place();
    let old = job::claim(&place.dest, 1).await;
    place.wipe().await;
    job::run(place.dest.clone(), REQUEST, 2, 20).await.unwrap();
    let before = place.keys().await;

    place.dest.stage(old, 0, 10, job::file(0, 0, 10)).await.unwrap();
    place.dest.sweep_if_settled(old, 0).await.unwrap();

    assert_eq!(place.keys().await, before);
}

pub async fn a_removed_chunk_is_never_a_success(ground: &Ground) {
    let place = finished(ground).await;
    place.delete(CHUNK).await;
    let claim = job::claim(&place.dest, 2).await;
    let publishing = job::lead(place.dest.clone(), claim, 0, 20).await.unwrap_err();
    let closing = place.dest.close(claim, &Documents).await.unwrap_err();
    for error in [publishing, closing] {
        let expected = format!("{} is damaged", place.dest.location().join(CHUNK));
        assert!(error.to_string().starts_with(&expected) && !error.is_transient(), "{error}");
    }
    assert_eq!(problems(&place, false).await, [(CHUNK.to_owned(), ProblemKind::Lost)]);
}

pub async fn damage_is_found_and_named(ground: &Ground) {
    let place = finished(ground).await;
    let damaged = [(CHUNK.to_owned(), ProblemKind::Damaged)];
    place.put(CHUNK, job::file(0, 1, 11).bytes).await;
    assert_eq!(problems(&place, false).await, []);
    assert_eq!(problems(&place, true).await, damaged);
    place.put(CHUNK, "cut short").await;
    assert_eq!(problems(&place, false).await, damaged);

    let record = place.keys().await.into_iter().find(|key| key.ends_with("slots/0.0")).unwrap();
    let text = String::from_utf8(place.get(&record).await.unwrap().into()).unwrap();
    place.put(&record, text.replace("2019", "2018")).await;
    let error = job::run(place.dest.clone(), REQUEST, 2, 20).await.unwrap_err();
    assert!(error.to_string().contains(&format!("{record} is damaged")), "{error}");
    assert_eq!(problems(&place, false).await, [(record, ProblemKind::Damaged)]);
}

pub async fn a_file_of_many_parts_arrives_whole(ground: &Ground) {
    publish_one_file(ground, 50_000_017).await;
}

pub async fn publish_one_file(ground: &Ground, len: usize) {
    let place = ground.place();
    let claim = job::claim(&place.dest, 1).await;
    place.dest.open(claim, 0).await.unwrap();
    let file = ResultFile::new(CHUNK, (0..len).map(|i| (i % 251) as u8).collect());
    let manifest = job::stage(&place.dest, claim, 0, 10, [file]).await.unwrap();
    place.dest.publish(&place.dest.commit(claim, manifest).await.unwrap()).await.unwrap();
    assert_eq!(problems(&place, true).await, []);
    place.assert_swept().await;
}

/// A file of two and a half parts, and the parts that it is streamed in.
fn file_in_parts() -> (ResultFile, Vec<FilePart>) {
    let part_len = part_bytes(0) as usize;
    let bytes: bytes::Bytes = (0..part_len * 5 / 2).map(|at| (at % 251) as u8).collect();
    let file = ResultFile::new("t2m/c/0/0", bytes.clone());
    let data = bytes.chunks(part_len).map(|part| FilePart::Data(bytes.slice_ref(part)));
    let parts = data.chain([FilePart::End { checksum: file.checksum }]).collect();
    (file, parts)
}

pub async fn a_streamed_file_is_published_like_any_other(ground: &Ground) {
    let (place, (file, parts)) = (ground.place(), file_in_parts());
    let (dest, claim) = (&place.dest, job::claim(&place.dest, 1).await);
    dest.open(claim, 0).await.unwrap();
    let parts = futures::stream::iter(parts);
    let staged = dest.stage_in_parts(claim, 0, 10, file.key.clone(), parts).await.unwrap();
    assert_eq!(place.get(&file.key).await, None);

    let mut manifest = job::stage(dest, claim, 0, 10, []).await.unwrap();
    manifest.files.extend(staged);
    dest.publish(&dest.commit(claim, manifest).await.unwrap()).await.unwrap();
    job::lead(dest.clone(), claim, 1, 10).await.unwrap();
    assert!(place.assert_complete().await.objects[&file.key] == file.bytes);
}

pub async fn a_stream_that_stops_early_stages_nothing(ground: &Ground) {
    let (place, (file, parts)) = (ground.place(), file_in_parts());
    let claim = job::claim(&place.dest, 1).await;
    place.dest.open(claim, 0).await.unwrap();
    let before = place.keys().await.len();
    let parts = futures::stream::iter(parts.into_iter().take(3));
    assert_eq!(place.dest.stage_in_parts(claim, 0, 10, file.key, parts).await.unwrap(), None);
    assert_eq!(place.keys().await.len(), before);
}

pub async fn a_lost_one_of_very_many_documents_is_named(ground: &Ground) {
    let (place, mut metadata) = (ground.place(), job::metadata(job::REQUEST));
    // Long keys make the record as large as that of 10,000 documents.
    let folder = vec!["a".repeat(200); 4].join("/");
    let keys: Vec<_> = (0..1300).map(|number| format!("{folder}/{number}")).collect();
    metadata.objects.extend(keys.iter().map(|key| (key.clone(), "labels".into())));
    let claim = place.dest.claim(job::REQUEST, &metadata, 1, &job::Documents).await.unwrap();
    let lost = || async { place.dest.lost_metadata(claim).await.map_err(|it| it.to_string()) };
    assert_eq!(lost().await, Ok(None));

    place.delete(&keys[7]).await;
    assert_eq!(lost().await, Ok(Some(place.dest.location().join(&keys[7]))));
}

#[tokio::test]
async fn a_job_does_not_succeed_with_the_files_of_a_later_revision() {
    let place = Ground::memory().place();
    job::run(place.dest.clone(), REQUEST, 1, 10).await.unwrap();
    let claim = job::claim(&place.dest, 1).await;
    place.put(&format!("__gridshift/{:016x}/revisions/0.next", claim.id), "committed").await;
    let closed = place.dest.close(claim, &Documents).await;
    assert!(matches!(closed, Err(Error::Fenced { fence: Fence::Updated, .. })), "{closed:?}");
}

#[tokio::test]
async fn a_file_that_is_damaged_after_its_commit_is_not_published() {
    for is_update in [false, true] {
        let ground = Ground::file_system();
        let place = ground.place();
        let (dest, metadata) = (&place.dest, job::metadata(REQUEST));
        let mut claim = job::claim(dest, 1).await;
        if is_update {
            let always = || async { Ok::<_, Error>(()) };
            claim = dest.claim_update(REQUEST, &metadata, 2, &Documents, always).await.unwrap();
        }
        job::lead(dest.clone(), claim, 1, 10).await.unwrap();
        let committed = dest.commit(claim, job::prepare(dest, claim, 0, 10).await).await.unwrap();
        let sound = job::file(0, 1, 10).bytes;
        for key in place.keys().await {
            if place.get(&key).await.as_ref() == Some(&sound) {
                place.put(&key, vec![0; sound.len()]).await;
            }
        }
        let published = if is_update {
            dest.publish_revision(claim, &Documents).await
        } else {
            dest.publish(&committed).await
        };
        assert!(matches!(published, Err(Error::DamagedResult { .. })), "{published:?}");
        assert_eq!(place.get(CHUNK).await, None);
    }
}
