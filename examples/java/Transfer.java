import com.apple.foundationdb.Database;
import com.apple.foundationdb.FDB;
import com.apple.foundationdb.Transaction;
import com.apple.foundationdb.directory.DirectoryLayer;
import com.apple.foundationdb.subspace.Subspace;
import com.apple.foundationdb.tuple.Tuple;
import java.util.List;

/** Moves money between two accounts. See ../README.md for how to run it. */
public class Transfer {
    static Subspace accounts;

    static long balance(Transaction tr, String name) {
        return Tuple.fromBytes(tr.get(accounts.pack(name)).join()).getLong(0);
    }

    static void setBalance(Transaction tr, String name, long amount) {
        tr.set(accounts.pack(name), Tuple.from(amount).pack());
    }

    public static void main(String[] args) {
        // Opens the cluster file named by FDB_CLUSTER_FILE.
        try (Database db = FDB.selectAPIVersion(730).open()) {
            accounts = DirectoryLayer.getDefault().createOrOpen(db, List.of("examples", "accounts")).join();
            db.run(tr -> {
                setBalance(tr, "ada", 100);
                setBalance(tr, "bob", 0);
                return null;
            });
            db.run(tr -> {
                setBalance(tr, "ada", balance(tr, "ada") - 30);
                setBalance(tr, "bob", balance(tr, "bob") + 30);
                return null;
            });
            String report = db.run(tr -> "ada has " + balance(tr, "ada") + ", bob has " + balance(tr, "bob"));
            System.out.println(report);
        }
    }
}
