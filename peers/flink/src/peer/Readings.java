package peer;

import java.nio.ByteBuffer;
import java.util.Arrays;

/** The distinct readings of one second. Two are the same if their vehicle, time and position are. */
final class Readings {
  /** Between tasks a reading is its vehicle (8 bytes), its {@link #place} (8) and its speed (2). */
  static final int ROW = 18;

  int size;
  long[] places = new long[1024];
  char[] speeds = new char[1024];
  private long[] vehicles = new long[1024];
  /** A hash table that is at most half full. An entry is a reading's hash above its index plus 1. */
  private long[] table = new long[2048];

  /** Packs a reading's cell, its offsets in the cell, and its millisecond. */
  static long place(int cell, int x, int y, int millisecond) {
    return (long) cell << 42 | (long) millisecond << 32 | (long) x << 16 | y;
  }

  static int cell(long place) {
    return (int) (place >>> 42);
  }

  static char x(long place) {
    return (char) (place >> 16);
  }

  static char y(long place) {
    return (char) place;
  }

  void addAll(byte[] rows) {
    while (size + rows.length / ROW > places.length) {
      grow();
    }
    ByteBuffer in = Feed.wrap(rows);
    for (int at = 0; at < rows.length; at += ROW) {
      add(in.getLong(at), in.getLong(at + 8), in.getChar(at + 16));
    }
  }

  private void add(long vehicle, long place, char speed) {
    long hash = (vehicle * 0x9e3779b97f4a7c15L ^ place) * 0xbf58476d1ce4e5b9L >>> 32;
    int mask = table.length - 1, slot = (int) hash & mask;
    for (long entry; (entry = table[slot]) != 0; slot = slot + 1 & mask) {
      if (entry >>> 32 == hash && vehicles[(int) entry - 1] == vehicle && places[(int) entry - 1] == place) {
        return;
      }
    }
    vehicles[size] = vehicle;
    places[size] = place;
    speeds[size] = speed;
    table[slot] = hash << 32 | ++size;
  }

  private void grow() {
    byte[] rows = rows();
    int room = 2 * places.length;
    vehicles = new long[room];
    places = new long[room];
    speeds = new char[room];
    table = new long[2 * room];
    size = 0;
    addAll(rows);
  }

  byte[] rows() {
    ByteBuffer rows = Feed.buffer(ROW * size);
    for (int i = 0; i < size; i++) {
      rows.putLong(vehicles[i]).putLong(places[i]).putChar(speeds[i]);
    }
    return rows.array();
  }

  Readings cleared() {
    Arrays.fill(table, 0);
    size = 0;
    return this;
  }
}
