// Logs that a release wrote must yield the digests, sends, answers and snapshots that they yielded there.
// If this fails, make your change wait for the new protocol (docs/formats.md). Do not record the logs again.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include <sstream>

#include "base/os/file.hpp"
#include "recorded_logs/transcript.hpp"

namespace tandem::recorded {
namespace {

// Reports only the first line that differs, since the rest follow from it.
void expect_same_lines(const std::string& recorded, const std::string& replayed) {
    std::istringstream recorded_lines(recorded);
    std::istringstream replayed_lines(replayed);
    while (recorded_lines || replayed_lines) {
        std::string then;
        std::string now;
        std::getline(recorded_lines, then);
        std::getline(replayed_lines, now);
        ASSERT_EQ(then, now);
    }
}

void expect_same_replay(std::string_view name, ShardId shards) {
    const std::filesystem::path cluster = std::filesystem::path(RECORDINGS) / name;
    for (ShardId shard = 0; shard < shards; ++shard) {
        SCOPED_TRACE(fmt::format("shard {}", shard));
        const Transcriber replay(cluster, shard, os::read_file(cluster / fmt::format("{}.log", shard)));
        expect_same_lines(os::read_file(cluster / fmt::format("{}.transcript", shard)), replay.transcript());
    }
}

TEST(RecordedLogs, AClusterOf061ReplaysAsItDid) {
    expect_same_replay("0.6.1/first", 4);
}

TEST(RecordedLogs, ARestoredClusterOf061ReplaysAsItDid) {
    expect_same_replay("0.6.1/restored", 3);
}

TEST(RecordedLogs, AClusterOf070ReplaysAsItDid) {
    expect_same_replay("0.7.0/first", 4);
}

TEST(RecordedLogs, ARestoredClusterOf070ReplaysAsItDid) {
    expect_same_replay("0.7.0/restored", 3);
}

}  // namespace
}  // namespace tandem::recorded
