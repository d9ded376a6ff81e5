import com.apple.foundationdb.*;
import com.apple.foundationdb.directory.DirectoryLayer;
import com.apple.foundationdb.subspace.Subspace;
import com.apple.foundationdb.tuple.Tuple;
import com.apple.foundationdb.tuple.Versionstamp;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.*;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** The published Java binding against a running cluster. */
public class BindingTest {
    static Database db;
    static Subspace space;

    public static void main(String[] args) {
        FDB fdb = FDB.selectAPIVersion(730);
        db = fdb.open();
        space = DirectoryLayer.getDefault().createOrOpen(db, List.of("java")).join();
        ranges();
        fdb.enableDirectBufferQuery(true); // A second way in which the binding copies rows out.
        ranges();
        concurrentIncrements();
        conflict();
        versionstamp();
        watch();
        locality();
        unsupported();
        db.close();
    }

    static void ranges() {
        Subspace rows = space.get("rows");
        db.run(tr -> {
            for (int i = 0; i < 2000; i++) tr.set(rows.pack(i), new byte[i % 300]);
            return null;
        });
        List<KeyValue> all = db.read(tr -> tr.getRange(rows.range()).asList().join());
        expect(2000, all.size());
        for (int i = 0; i < all.size(); i++) {
            expect((long) i, rows.unpack(all.get(i).getKey()).getLong(0));
            expect(i % 300, all.get(i).getValue().length);
        }
        List<KeyValue> iterated = db.read(tr -> {
            List<KeyValue> found = new ArrayList<>();
            tr.getRange(rows.range(), 500, true).forEach(row -> found.add(0, row));
            return found;
        });
        expect(all.subList(1500, 2000), iterated);
        byte[] third = db.read(tr -> tr.getKey(KeySelector.firstGreaterThan(rows.pack(0)).add(2)).join());
        expect(3L, rows.unpack(third).getLong(0));
    }

    static void concurrentIncrements() {
        byte[] read = space.pack("read"), atomic = space.pack("atomic");
        CompletableFuture<?>[] increments = new CompletableFuture<?>[30];
        Arrays.setAll(increments, i -> db.runAsync(tr -> tr.get(read).thenAccept(value -> {
            tr.set(read, encode(value == null ? 1 : decode(value) + 1));
            tr.mutate(MutationType.ADD, atomic, encode(1));
        })));
        CompletableFuture.allOf(increments).join();
        expect(30L, decode(db.read(tr -> tr.get(read).join())));
        expect(30L, decode(db.read(tr -> tr.get(atomic).join())));
    }

    static void conflict() {
        byte[] key = space.pack("contended");
        try (Transaction tr = db.createTransaction()) {
            tr.get(key).join();
            set(key);
            tr.set(key, encode(2));
            FDBException error = failure(tr.commit());
            expect(1020, error.getCode());
            expect(true, error.isRetryableNotCommitted());
        }
    }

    static void versionstamp() {
        Subspace log = space.get("log");
        byte[] stamp = db.run(tr -> {
            byte[] key = log.packWithVersionstamp(Tuple.from(Versionstamp.incomplete(7)));
            tr.mutate(MutationType.SET_VERSIONSTAMPED_KEY, key, new byte[0]);
            return tr.getVersionstamp();
        }).join();
        KeyValue entry = db.read(tr -> tr.getRange(log.range()).asList().join()).get(0);
        expect(Versionstamp.complete(stamp, 7), log.unpack(entry.getKey()).getVersionstamp(0));
    }

    static void watch() {
        byte[] key = space.pack("watched");
        CompletableFuture<Void> kept = db.run(tr -> tr.watch(key)), cancelled = db.run(tr -> tr.watch(key));
        cancelled.cancel(true);
        expect(false, kept.isDone());
        set(key);
        kept.join();
    }

    static void locality() {
        try (var boundaries = LocalityUtil.getBoundaryKeys(db, new byte[0], new byte[] {-1})) {
            expect(true, boundaries.hasNext());
            expect(0, boundaries.next().length);
        }
        expect(true, db.run(tr -> LocalityUtil.getAddressesForKey(tr, space.pack()).join()).length > 0);
        expect(true, db.read(tr -> tr.getEstimatedRangeSizeBytes(space.range()).join()) >= 0);
        expect(true, db.read(tr -> tr.getRangeSplitPoints(space.range(), 100_000).join()).getKeys().size() >= 2);
    }

    static void unsupported() {
        expect(2108, failure(db.blobbifyRange(space.range().begin, space.range().end)).getCode());
    }

    static void set(byte[] key) {
        db.run(tr -> {
            tr.set(key, encode(1));
            return null;
        });
    }

    static FDBException failure(CompletableFuture<?> future) {
        try {
            throw new AssertionError("expected an error, got " + future.join());
        } catch (CompletionException e) {
            return (FDBException) e.getCause();
        }
    }

    static byte[] encode(long n) {
        return ByteBuffer.allocate(8).order(ByteOrder.LITTLE_ENDIAN).putLong(n).array();
    }

    static long decode(byte[] bytes) {
        return ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).getLong();
    }

    static void expect(Object expected, Object actual) {
        if (!expected.equals(actual)) throw new AssertionError("expected " + expected + ", got " + actual);
    }
}
