import static com.apple.foundationdb.record.metadata.Key.Expressions.*;

import com.apple.foundationdb.record.*;
import com.apple.foundationdb.record.metadata.*;
import com.apple.foundationdb.record.metadata.expressions.GroupingKeyExpression;
import com.apple.foundationdb.record.provider.foundationdb.*;
import com.apple.foundationdb.record.query.RecordQuery;
import com.apple.foundationdb.record.query.expressions.Query;
import com.apple.foundationdb.subspace.Subspace;
import com.apple.foundationdb.tuple.Tuple;
import com.google.protobuf.DescriptorProtos.*;
import com.google.protobuf.DescriptorProtos.FieldDescriptorProto.Type;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FileDescriptor;
import com.google.protobuf.DynamicMessage;
import com.google.protobuf.Message;
import java.util.List;
import java.util.function.Function;

/** Apple's Record Layer against a running cluster. It brings fdb-java 6.1, and so tests API version 610. */
public class RecordLayerTest {
    static final Subspace SPACE = new Subspace(Tuple.from("record-layer"));
    static final int NOTES = 300;
    static FDBDatabase db;
    static Descriptor note;
    static RecordMetaData metaData;

    public static void main(String[] args) throws Exception {
        db = FDBDatabaseFactory.instance().getDatabase();
        FileDescriptor schema = schema();
        note = schema.findMessageTypeByName("Note");
        metaData = metaData(schema).build();
        savesAndLoads();
        answersQueries();
        maintainsIndexes();
        refusesDuplicates();
        buildsAnIndexOnline(schema);
    }

    static void savesAndLoads() {
        run(store -> {
            for (long id = 0; id < NOTES; id++) store.saveRecord(note(id, "owner" + id % 3, id * 10, ""));
            return null;
        });
        Message large = note(7, "owner1", 70, "x".repeat(250_000)); // Split over several keys.
        run(store -> store.saveRecord(large));
        expect(large, run(store -> store.loadRecord(Tuple.from(7)).getRecord()));
        expect((long) NOTES, run(store -> store.getSnapshotRecordCount().join()));
    }

    static void answersQueries() {
        RecordQuery query = RecordQuery.newBuilder().setRecordType("Note")
            .setFilter(Query.and(Query.field("owner").equalsValue("owner1"), Query.field("size").lessThan(110L)))
            .setSort(field("size"), true).build();
        expect(true, run(store -> store.planQuery(query).hasIndexScan("by_owner")));
        expect(List.of(10L, 7L, 4L, 1L), ids(query));
    }

    static void maintainsIndexes() {
        run(store -> store.deleteRecord(Tuple.from(4)));
        run(store -> store.saveRecord(note(1, "newcomer", 5, "")));
        expect(List.of(1L), ids(where("owner", "newcomer")));
        expect(98, ids(where("owner", "owner1")).size());
        expect(10L * NOTES * (NOTES - 1) / 2 - 40 - 5, aggregate(FunctionNames.SUM));
        expect(10L * (NOTES - 1), aggregate(FunctionNames.MAX_EVER));

        IndexEntry newest = run(store -> store
            .scanIndex(metaData.getIndex("by_version"), IndexScanType.BY_VALUE, TupleRange.ALL, null, ScanProperties.REVERSE_SCAN)
            .first().join().get());
        expect(1L, newest.getKey().getLong(1));
        IndexEntry secondSmallest = run(store -> store
            .scanIndex(metaData.getIndex("rank"), IndexScanType.BY_RANK, TupleRange.allOf(Tuple.from(1)), null, ScanProperties.FORWARD_SCAN)
            .first().join().get());
        expect(5L, secondSmallest.getKey().getLong(0));
    }

    static void refusesDuplicates() {
        Message twin = note(NOTES, "owner0", 0, "");
        try {
            run(store -> store.saveRecord(twin));
            throw new AssertionError("the unique index took a duplicate");
        } catch (RecordIndexUniquenessViolation expected) {
            expect(false, run(store -> store.recordExists(Tuple.from(NOTES))));
        }
    }

    static void buildsAnIndexOnline(FileDescriptor schema) {
        RecordMetaDataBuilder builder = metaData(schema);
        builder.addIndex("Note", new Index("by_size", concatenateFields("size", "owner")));
        metaData = builder.build();
        expect(false, run(store -> store.isIndexReadable("by_size")));
        try (OnlineIndexer indexer = OnlineIndexer.newBuilder().setDatabase(db).setMetaData(metaData)
                .setSubspace(SPACE).setIndex("by_size").setLimit(50).build()) {
            indexer.buildIndex();
        }
        expect(NOTES - 1, run(store -> store.scanIndexRecords("by_size").getCount().join()));
    }

    /** The schema is built by hand so that the test needs no protoc. */
    static FileDescriptor schema() throws Exception {
        DescriptorProto.Builder note = DescriptorProto.newBuilder().setName("Note")
            .addField(optional("id", 1, Type.TYPE_INT64)).addField(optional("owner", 2, Type.TYPE_STRING))
            .addField(optional("size", 3, Type.TYPE_INT64)).addField(optional("body", 4, Type.TYPE_STRING));
        DescriptorProto.Builder union = DescriptorProto.newBuilder().setName("RecordTypeUnion")
            .addField(optional("_Note", 1, Type.TYPE_MESSAGE).setTypeName("Note"));
        FileDescriptorProto file =
            FileDescriptorProto.newBuilder().setName("notes.proto").addMessageType(note).addMessageType(union).build();
        return FileDescriptor.buildFrom(file, new FileDescriptor[0]);
    }

    static FieldDescriptorProto.Builder optional(String name, int number, Type type) {
        return FieldDescriptorProto.newBuilder().setName(name).setNumber(number).setType(type)
            .setLabel(FieldDescriptorProto.Label.LABEL_OPTIONAL);
    }

    static RecordMetaDataBuilder metaData(FileDescriptor schema) {
        RecordMetaDataBuilder builder = RecordMetaData.newBuilder().setRecords(schema);
        builder.setSplitLongRecords(true);
        builder.setStoreRecordVersions(true);
        builder.getRecordType("Note").setPrimaryKey(field("id"));
        builder.addIndex("Note", new Index("by_owner", concatenateFields("owner", "size"), IndexTypes.VALUE, IndexOptions.UNIQUE_OPTIONS));
        builder.addIndex("Note", new Index("by_version", version(), IndexTypes.VERSION));
        builder.addIndex("Note", new Index("rank", field("size").ungrouped(), IndexTypes.RANK));
        builder.addIndex("Note", new Index("total", field("size").ungrouped(), IndexTypes.SUM));
        builder.addIndex("Note", new Index("largest", field("size").ungrouped(), IndexTypes.MAX_EVER_LONG));
        builder.addUniversalIndex(new Index("count", new GroupingKeyExpression(empty(), 0), IndexTypes.COUNT));
        return builder;
    }

    static Message note(long id, String owner, long size, String body) {
        return DynamicMessage.newBuilder(note)
            .setField(note.findFieldByName("id"), id).setField(note.findFieldByName("owner"), owner)
            .setField(note.findFieldByName("size"), size).setField(note.findFieldByName("body"), body).build();
    }

    static RecordQuery where(String field, Object value) {
        return RecordQuery.newBuilder().setRecordType("Note").setFilter(Query.field(field).equalsValue(value)).build();
    }

    static List<Long> ids(RecordQuery query) {
        return run(store -> store.executeQuery(query).map(found -> found.getPrimaryKey().getLong(0)).asList().join());
    }

    static long aggregate(String name) {
        IndexAggregateFunction function = new IndexAggregateFunction(name, field("size"), null);
        return run(store -> store
            .evaluateAggregateFunction(List.of("Note"), function, TupleRange.ALL, IsolationLevel.SERIALIZABLE)
            .join().getLong(0));
    }

    static <T> T run(Function<FDBRecordStore, T> body) {
        return db.run(context -> body.apply(
            FDBRecordStore.newBuilder().setContext(context).setMetaDataProvider(metaData).setSubspace(SPACE).createOrOpen()));
    }

    static void expect(Object expected, Object actual) {
        if (!expected.equals(actual)) throw new AssertionError("expected " + expected + ", got " + actual);
    }
}
