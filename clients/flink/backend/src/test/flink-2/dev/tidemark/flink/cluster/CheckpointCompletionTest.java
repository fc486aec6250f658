package dev.tidemark.flink.cluster;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.File;
import org.apache.flink.core.fs.Path;
import org.apache.flink.runtime.state.filesystem.FsCheckpointMetadataOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CheckpointCompletionTest {
  @Test
  void flinkLearnsTheCheckpointsFolderThroughIt(@TempDir File temporary) throws Exception {
    var folder = Path.fromLocalFile(temporary);
    var file =
        new FsCheckpointMetadataOutputStream(
            folder.getFileSystem(), new Path(folder, "_metadata"), folder);
    try (var metadata = new CheckpointCompletion(file, file::closeAndFinalizeCheckpoint)) {
      assertEquals(folder, metadata.getExclusiveCheckpointDir());
    }
  }
}
