package dev.tidemark.flink.async;

import dev.tidemark.client.Range;
import dev.tidemark.client.ReadBatch;
import dev.tidemark.client.Row;
import dev.tidemark.client.RowIterator;
import dev.tidemark.flink.cache.CachedRows;
import dev.tidemark.flink.rows.Codec;
import dev.tidemark.flink.rows.Elements;
import dev.tidemark.flink.rows.LargeValues;
import dev.tidemark.flink.rows.LongKeys;
import dev.tidemark.flink.rows.RowKeys;
import dev.tidemark.flink.rows.Shape;
import dev.tidemark.flink.table.Catalog;
import dev.tidemark.flink.table.RowPrefix;
import dev.tidemark.flink.table.StateTable;
import java.util.AbstractMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.flink.api.common.state.StateTtlConfig;
import org.apache.flink.api.common.typeutils.TypeSerializer;
import org.apache.flink.api.common.typeutils.base.MapSerializer;
import org.apache.flink.api.java.tuple.Tuple2;
import org.apache.flink.runtime.asyncprocessing.StateRequestType;
import org.apache.flink.runtime.state.ttl.TtlValue;

/** Turns the calls of one state into steps on its rows. Arguments are serialized at once. */
final class RowOperations {
  /** Most collections are small, and a page of this size does not count as a bulk read. */
  private static final int FIRST_PAGE_ROWS = 256;

  private static final int LATER_PAGE_ROWS = 4096;

  /** Asks to move the elements of these lists to the end of the current one. */
  record MergeLists(List<byte[]> prefixes) {}

  /** Asks to replace a value, which may be null, with a function of it. */
  record Modify<V>(Function<V, V> function) {}

  /** In place of a map's value: stores null, where null itself would remove the entry. */
  private static final Object STORED_NULL = new Object();

  private final StateTable table;
  private final BatchExecutor executor;
  private final TypeSerializer<Object> values;
  private final TypeSerializer<Object> mapKeys;
  private final boolean hasTtl;
  private final boolean hidesExpired;
  private final Codec codec = new Codec();

  @SuppressWarnings("unchecked")
  RowOperations(Catalog.KeyedState<?, ?> state, BatchExecutor executor) {
    table = state.table();
    this.executor = executor;
    values = table.shape.rowSerializer(state.values());
    mapKeys =
        table.shape == Shape.MAP
            ? ((MapSerializer<Object, ?>) state.values()).getKeySerializer()
            : null;
    hasTtl = table.ttl().isEnabled();
    hidesExpired =
        table.ttl().getStateVisibility() == StateTtlConfig.StateVisibility.NeverReturnExpired;
  }

  static boolean writes(StateRequestType type) {
    return switch (type) {
      case VALUE_GET,
          REDUCING_GET,
          AGGREGATING_GET,
          LIST_GET,
          MAP_GET,
          MAP_CONTAINS,
          MAP_IS_EMPTY,
          MAP_ITER,
          MAP_ITER_KEY,
          MAP_ITER_VALUE ->
          false;
      default -> true;
    };
  }

  /** For any call but a lookup in a map. */
  boolean isWorthPrefetching(StateRequestType type) {
    return switch (type) {
      case CLEAR -> table.shape != Shape.VALUE;
      case LIST_UPDATE, CUSTOMIZED -> true;
      default -> !writes(type);
    };
  }

  /** A blocking call stores a null value in a map, as on RocksDB. */
  static Object keepNull(Object value) {
    return value == null ? STORED_NULL : value;
  }

  byte[] entryKey(byte[] prefix, Object mapKey) {
    return codec.key(prefix, mapKeys, mapKey);
  }

  private Object stored(Object argument) {
    var value = argument == STORED_NULL ? null : argument;
    return hasTtl && argument != null ? new TtlValue<>(value, table.now()) : value;
  }

  private byte[] encode(Object argument) {
    return codec.value(table.shape, values, stored(argument));
  }

  private boolean isVisible(byte[] value) {
    return value != null && !(hidesExpired && table.hasExpired(value));
  }

  private Object decode(byte[] value) {
    var stored = codec.readValue(table.shape, values, value);
    return hasTtl && stored != null ? ((TtlValue<?>) stored).getUserValue() : stored;
  }

  private Object decodeIfVisible(byte[] value) {
    return isVisible(value) ? decode(value) : null;
  }

  /** The rows of one key and namespace. */
  final class Scope {
    private final RecordCalls record;
    private final Lane lane;
    private final int keyGroup;
    private final RowPrefix prefix;
    private final CachedRows rows;

    Scope(RecordCalls record, Lane lane, byte[] prefix) {
      this.record = record;
      this.lane = lane;
      keyGroup = record.key.keyGroup();
      this.prefix = new RowPrefix(prefix, table.shape);
      rows = table.cached(keyGroup);
    }

    Step plan(StateRequestType type, Object argument) {
      return switch (type) {
        case VALUE_GET, REDUCING_GET, AGGREGATING_GET ->
            getValue(RowOperations.this::decodeIfVisible);
        case VALUE_UPDATE, REDUCING_ADD, AGGREGATING_ADD -> Step.write(put(prefix.bytes, argument));
        case CLEAR -> clear();
        case LIST_GET -> readList();
        case LIST_ADD -> append(Elements.of(encode(argument)));
        case LIST_ADD_ALL -> append(encodeAll(argument));
        case LIST_UPDATE -> replace(encodeAll(argument));
        case MAP_GET -> getEntry(argument, RowOperations.this::decodeIfVisible);
        case MAP_CONTAINS -> getEntry(argument, RowOperations.this::isVisible);
        case MAP_PUT ->
            Step.write(put(rowKey(((Tuple2<?, ?>) argument).f0), ((Tuple2<?, ?>) argument).f1));
        case MAP_PUT_ALL -> putAll((Map<?, ?>) argument);
        case MAP_REMOVE -> Step.write(put(rowKey(argument), null));
        case MAP_IS_EMPTY -> isEmpty(all(), 1);
        case MAP_ITER, MAP_ITER_KEY, MAP_ITER_VALUE -> readMap(type);
        case CUSTOMIZED ->
            argument instanceof Modify<?> modify
                ? modify(modify)
                : merge(((MergeLists) argument).prefixes.iterator(), new Elements());
        default -> throw new UnsupportedOperationException("Tidemark has no state request " + type);
      };
    }

    private Range all() {
      return Range.prefix(prefix.bytes);
    }

    private byte[] rowKey(Object mapKey) {
      return entryKey(prefix.whole, mapKey);
    }

    private Step getValue(Function<byte[], Object> result) {
      return get(() -> rows.value(prefix, false), prefix.bytes, result);
    }

    private Step getEntry(Object mapKey, Function<byte[], Object> result) {
      var key = LongKeys.storedKey(rowKey(mapKey), Shape.MAP);
      return get(() -> rows.entry(prefix, key, false), key, result);
    }

    private Step get(Supplier<Row> known, byte[] key, Function<byte[], Object> result) {
      return Step.get(
          known,
          rows::forUncachedRow,
          key,
          stored ->
              LargeValues.piecesOf(stored) == 0
                  ? new Step.Done(result.apply(stored))
                  : join(
                      Row.of(key, stored),
                      Range.prefix(RowKeys.piecesPrefix(key)),
                      new ArrayList<>(),
                      result));
    }

    /** Adds the {@code unread} pieces of a large value to those that it has. */
    private Step join(Row head, Range unread, List<Row> pieces, Function<byte[], Object> result) {
      return Step.page(
          rows.forUncachedRow()::readKnown,
          rows::forUncachedRow,
          unread,
          LargeValues.piecesOf(head.value) + 1,
          page -> {
            pieces.addAll(page.rows());
            return page.rest() == null
                ? new Step.Done(result.apply(rows.join(head, pieces.iterator()).value))
                : join(head, page.rest(), pieces, result);
          });
    }

    /** In this API, writing null removes a value or a map's entry. */
    private Runnable put(byte[] key, Object value) {
      var bytes = value == null ? null : encode(value);
      return () -> write(key, bytes);
    }

    /** A list's rows are written one by one only when they are deleted. */
    private void write(byte[] key, byte[] value) {
      switch (table.shape) {
        case VALUE -> table.putValue(keyGroup, prefix, value);
        case LIST -> table.writeThrough(keyGroup, key, value);
        default -> {
          if (rows.mayHavePieces(key)) {
            var stored = LongKeys.storedKey(key, Shape.MAP);
            record.cursors.preserveIfLarge(stored, () -> rows.entry(prefix, stored, true));
          }
          table.putEntry(keyGroup, prefix, key, value);
        }
      }
      record.cursors.limitPreservedRows();
    }

    @SuppressWarnings("unchecked")
    private <V> Step modify(Modify<V> modify) {
      return getValue(
          present -> {
            put(prefix.bytes, modify.function.apply((V) decodeIfVisible(present))).run();
            return null;
          });
    }

    private Step putAll(Map<?, ?> map) {
      var puts =
          map.entrySet().stream().map(it -> put(rowKey(it.getKey()), it.getValue())).toList();
      return Step.write(() -> puts.forEach(Runnable::run));
    }

    private Elements encodeAll(Object list) {
      var stored = list == null ? Stream.empty() : ((List<?>) list).stream();
      return codec.elements(values, stored.map(RowOperations.this::stored).toList());
    }

    private Step append(Elements elements) {
      table.checkSize(prefix, elements);
      return Step.write(() -> table.append(keyGroup, prefix, elements));
    }

    private Step page(Range range, int limit, Function<ReadBatch.Page, Step> next) {
      return Step.page(
          this::knownPage,
          () -> rows.flushed(prefix),
          range,
          limit,
          page -> next.apply(rows.whole(page, range)));
    }

    private ReadBatch.Page knownPage(Range range, int limit) {
      return table.shape == Shape.LIST
          ? rows.chunks(prefix, range, limit, false)
          : rows.entries(prefix, range, limit, false);
    }

    private Step scan(Consumer<Row> action, Supplier<Step> next) {
      return scan(all(), FIRST_PAGE_ROWS, action, next);
    }

    private Step scan(Range range, int limit, Consumer<Row> action, Supplier<Step> next) {
      return page(
          range,
          limit,
          page -> {
            page.rows().forEach(action);
            return page.rest() == null
                ? next.get()
                : scan(page.rest(), LATER_PAGE_ROWS, action, next);
          });
    }

    private Step deleteAllThen(Step next) {
      return scan(row -> write(row.key, null), () -> next);
    }

    private Step clear() {
      return switch (table.shape) {
        case VALUE -> Step.write(put(prefix.bytes, null));
        case LIST -> replace(new Elements());
        default -> deleteAllThen(Step.Done.VOID);
      };
    }

    private Step replace(Elements elements) {
      return replaceThen(elements, () -> Step.Done.VOID);
    }

    private Step replaceThen(Elements elements, Supplier<Step> next) {
      table.checkSize(prefix, elements);
      return () ->
          table.tryReplace(keyGroup, prefix, elements, false)
              ? next.get()
              : deleteAllThen(
                  () -> {
                    table.append(keyGroup, prefix, elements);
                    return next.get();
                  });
    }

    private Step merge(Iterator<byte[]> sources, Elements taken) {
      if (!sources.hasNext()) {
        return append(taken);
      }
      var source = new Scope(record, lane, sources.next());
      return source.forEachElement(
          taken::add, () -> source.replaceThen(new Elements(), () -> merge(sources, taken)));
    }

    private Step forEachElement(Consumer<byte[]> action, Supplier<Step> next) {
      return () -> {
        var cached = rows.list(prefix, false);
        if (cached == null) {
          return scan(row -> Elements.ofChunk(row.value).forEach(action), next);
        }
        cached.forEach(action);
        return next.get();
      };
    }

    /** All at once, so that a job which appends while it iterates comes to an end. */
    private Step readList() {
      var elements = new ArrayList<>();
      return forEachElement(
          value -> {
            if (isVisible(value)) {
              elements.add(decode(value));
            }
          },
          () -> new Step.Done(new Items<>(elements)));
    }

    private Step isEmpty(Range range, int limit) {
      return page(
          range,
          limit,
          page -> {
            boolean hasEntry = page.rows().stream().anyMatch(row -> isVisible(row.value));
            return hasEntry || page.rest() == null
                ? new Step.Done(!hasEntry)
                : isEmpty(page.rest(), FIRST_PAGE_ROWS);
          });
    }

    private Step readMap(StateRequestType type) {
      return page(
          all(),
          FIRST_PAGE_ROWS,
          first -> {
            var scan =
                new MapScan(
                    visibleRows(first),
                    row -> item(type, row),
                    row -> writeNow(row.key, null),
                    () -> executor.call(new Operation(lane, false, readMap(type))));
            return new Step.Done(new Items<>(scan));
          });
    }

    /** The cursor for the later pages is opened now, since it hides the writes that follow that. */
    private RowIterator visibleRows(ReadBatch.Page first) {
      var rest =
          first.rest() == null
              ? RowIterator.of(List.of())
              : record.cursors.add(rows.flushed(prefix).range(first.rest(), false), rows::whole);
      var parts = new ArrayDeque<>(List.of(RowIterator.of(first.rows()), rest));
      return RowIterator.concat(parts::poll).filter(row -> isVisible(row.value));
    }

    private void writeNow(byte[] key, Object value) {
      executor.call(new Operation(lane, true, Step.write(put(key, value))));
    }

    @SuppressWarnings("serial")
    private Object item(StateRequestType type, Row stored) {
      var row = Shape.MAP.expand(stored);
      if (type == StateRequestType.MAP_ITER_VALUE) {
        return decode(row.value);
      }
      var key = codec.read(mapKeys, row.key, prefix.whole.length);
      if (type == StateRequestType.MAP_ITER_KEY) {
        return key;
      }
      return new AbstractMap.SimpleEntry<>(key, decode(row.value)) {
        @Override
        public Object setValue(Object value) {
          writeNow(row.key, keepNull(value));
          return super.setValue(value);
        }
      };
    }
  }
}
