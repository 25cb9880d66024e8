package peer;

/** A set of 64-bit hashes, for the readings of one second and territory. Two readings share one about once in ten million seconds. */
final class Fingerprints {
  private long[] table;
  private int size;

  Fingerprints(long expected) {
    table = new long[(int) (expected * 3 / 2) + 1024];
  }

  /** Returns false if the set has it already. It must not be 0. */
  boolean add(long hash) {
    int slot = (int) ((hash >>> 32) * table.length >>> 32);
    for (long entry; (entry = table[slot]) != 0; slot = slot + 1 == table.length ? 0 : slot + 1) {
      if (entry == hash) {
        return false;
      }
    }
    table[slot] = hash;
    if (++size > table.length - table.length / 8) {
      long[] old = table;
      table = new long[2 * old.length];
      size = 0;
      for (long entry : old) {
        if (entry != 0) {
          add(entry);
        }
      }
    }
    return true;
  }

  /** Reads a hash's slot. A loop of these has many misses of the cache under way at once, which one of adds does not. */
  long touch(long hash) {
    return table[(int) ((hash >>> 32) * table.length >>> 32)];
  }
}
