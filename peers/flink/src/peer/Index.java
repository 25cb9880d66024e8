package peer;

import java.io.IOException;
import java.io.Reader;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Properties;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** The grid, the queries and their cells, as the referee wrote them. All tasks share one copy. */
final class Index {
  record Query(int id, int window, int refresh, int waits, double epsilon, double[] quantiles, List<long[]> tiles, List<long[]> terms) {}

  final int west, south, width, height, speeds, topLevel, stations, partitions, lateS;
  /** Above every cell's number, and a whole number of the largest tiles. */
  final int cells;
  final List<Query> queries = new ArrayList<>();

  private final Path dir = Path.of(System.getenv("PEER_DIR"));
  private final long[] loads, work;
  private static Index shared;

  static synchronized Index get() {
    try {
      return shared != null ? shared : (shared = new Index());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Index() throws IOException {
    Properties city = new Properties();
    try (Reader in = Files.newBufferedReader(dir.resolve("city.properties"))) {
      city.load(in);
    }
    west = number(city, "west");
    south = number(city, "south");
    width = number(city, "width");
    height = number(city, "height");
    speeds = number(city, "speeds");
    stations = number(city, "stations");
    lateS = number(city, "late_s");
    partitions = number(city, "partitions");
    topLevel = Integer.parseInt(city.getProperty("levels").replaceAll(".*,", ""));
    int last = morton(number(city, "columns") - 1, number(city, "rows") - 1);
    cells = ((last >> 2 * topLevel) + 1) << 2 * topLevel;
    loads = new long[cells];
    rows("loads.tsv", f -> loads[Integer.parseInt(f[0])] = Long.parseLong(f[1]));
    rows("queries.tsv", f -> {
      double[] quantiles = Arrays.stream(f[4].replaceAll("[\\[\\]]", "").split(",")).mapToDouble(Double::parseDouble).toArray();
      queries.add(new Query(queries.size(), Integer.parseInt(f[1]), Integer.parseInt(f[2]), Integer.parseInt(f[5]), Double.parseDouble(f[3]),
          quantiles, new ArrayList<>(), new ArrayList<>()));
    });
    rows("tiles.tsv", f -> queries.get(Integer.parseInt(f[0])).tiles.add(rest(f)));
    rows("borders.tsv", f -> queries.get(Integer.parseInt(f[0])).terms.add(rest(f)));
    work = work();
  }

  /** Estimates the work for each cell, in readings handled: once for each term and small tile that has them, and to sort them. */
  private long[] work() {
    long[] work = Arrays.stream(loads).map(load -> 10 * load).toArray();
    for (Query q : queries) {
      q.terms.forEach(term -> work[(int) term[0]] += loads[(int) term[0]]);
      for (long[] tile : q.tiles) {
        int first = (int) tile[1] << 2 * tile[0];
        work[first] += Math.min(1000, Arrays.stream(loads, first, first + (1 << 2 * tile[0])).sum());
      }
    }
    return work;
  }

  /** Returns the readings of some cells in a typical second. */
  long load(int first, int end) {
    return Arrays.stream(loads, first, end).sum();
  }

  /** Cuts the cells into ranges of whole tiles with about equal work, and returns the territory of each cell. */
  byte[] territories(int count) {
    byte[] territories = new byte[cells];
    long total = Arrays.stream(work).sum() + 1, before = 0;
    for (int first = 0, size = 1 << 2 * topLevel; first < cells; first += size) {
      long load = Arrays.stream(work, first, first + size).sum();
      Arrays.fill(territories, first, first + size, (byte) ((before + load / 2) * count / total));
      before += load;
    }
    return territories;
  }

  static int morton(int column, int row) {
    return spread(column) | spread(row) << 1;
  }

  private static int spread(int bits) {
    bits = (bits | bits << 8) & 0x00ff00ff;
    bits = (bits | bits << 4) & 0x0f0f0f0f;
    bits = (bits | bits << 2) & 0x33333333;
    return (bits | bits << 1) & 0x55555555;
  }

  private void rows(String name, Consumer<String[]> take) throws IOException {
    try (Stream<String> lines = Files.lines(dir.resolve(name))) {
      lines.forEach(line -> take.accept(line.split("\t")));
    }
  }

  private static long[] rest(String[] fields) {
    return Arrays.stream(fields).skip(1).mapToLong(Long::parseLong).toArray();
  }

  private static int number(Properties city, String name) {
    return Integer.parseInt(city.getProperty(name));
  }
}
