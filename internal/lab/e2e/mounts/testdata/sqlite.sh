# Needs: sqlite3
sql() { sqlite3 -cmd '.timeout 60000' "$@"; }
sql "$A/db" 'create table frames(node, number, pixels)'
render() {
  for i in $(seq 20); do echo "insert into frames values($1, $i, randomblob(9000));"; done | sql -bail "$2"
}
render 1 "$A/db" &
one=$!
render 2 "$B/db" &
two=$!
for i in 1 2 3 4; do mkdir "$B/.snap/$i"; done
wait $one
wait $two
is ok sql "$B/db" 'pragma integrity_check'
is 40 sql "$A/db" 'select count(*) from frames'

# A snapshot is like a crash: with its journal, the database is sound.
for i in 1 2 3 4; do
  cp -r "$A/.snap/$i" "$T/$i"
  is ok sql "$T/$i/db" 'pragma integrity_check'
done

# Write-ahead logging shares memory, so it works within one mount.
is $'wal\n1000' sql "$A/wal" 'pragma journal_mode=wal; create table t(x);
  insert into t select value from generate_series(1, 1000); select count(*) from t'
is ok sql "$B/wal" 'pragma integrity_check'
