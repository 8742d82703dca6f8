// A real store in a temporary folder, driven as a lane drives it.
#pragma once

#include <fcntl.h>
#include <gmock/gmock.h>
#include <poll.h>

#include <functional>
#include <map>
#include <random>
#include <set>

#include "base/os/file.hpp"
#include "io/storage/disk_store.hpp"
#include "io/storage/folder.hpp"
#include "protocol/heap_shelf.hpp"
#include "support/temp_folder.hpp"

namespace tandem::storage {

inline Position at(std::uint64_t index) {
    return {Term{1}, LogIndex{index}};
}

inline std::string events_of(ShardId shard, std::uint64_t index, std::size_t bytes) {
    // Random, so that compression leaves a write the size that the test asked for.
    std::mt19937_64 random(index * 1000 + shard);
    std::string events(bytes, '\0');
    for (char& byte : events) byte = static_cast<char>(random());
    return events;
}

using Indexes = std::set<std::uint64_t>;

inline Indexes range(std::uint64_t first, std::uint64_t last) {
    Indexes indexes;
    for (std::uint64_t index = first; index <= last; ++index) indexes.insert(index);
    return indexes;
}

// Of the entries after the snapshot, each of which must be exactly what was appended.
inline Indexes indexes_in(const Holdings& holdings, ShardId shard) {
    Indexes indexes;
    EXPECT_TRUE(for_each_entry(holdings.entries, [&](const Entry& entry, ByteView) {
        const std::uint64_t index = entry.position.index - LogIndex{};
        EXPECT_EQ(entry.shard, shard);
        EXPECT_EQ(entry.events, events_of(shard, index, entry.events.size()));
        if (entry.position > holdings.snapshot_position) indexes.insert(index);
    }));
    return indexes;
}

inline void flip(const std::filesystem::path& path, std::size_t offset, unsigned bit = 0) {
    const char byte = static_cast<char>(os::read_file(path).at(offset) ^ (1 << bit));
    os::File(path, O_WRONLY).write_at(offset, {&byte, 1});
}

class StoreFixture : public testing::Test, public StoreListener {
protected:
    StoreFixture() { reopen(); }

    void reopen() {
        store.reset();
        synced = appended = 0;
        saves_pending = 0;
        store = std::make_unique<DiskStore>(options, shelf);
    }

    void append(ShardId shard, std::size_t bytes = 100) {
        const std::uint64_t index = ++last[shard];
        const std::string events = events_of(shard, index, bytes);
        appended = store->append(shard, at(index), wire::encode(Entry{shard, at(index), Term{1}, {}, events}));
    }

    void save(ShardId shard, std::uint64_t index, ByteView state) {
        ++saves_pending;
        store->save_snapshot(shard, at(index), HeapShelf().shelve(state));
    }

    void extend(ShardId shard, std::uint64_t index, ByteView increment) {
        ++saves_pending;
        store->extend_snapshot(shard, at(index), HeapShelf().shelve(increment));
    }

    void run_until(const std::function<bool()>& done) {
        for (const Instant deadline = steady_now() + std::chrono::minutes(1); !done();) {
            store->flush();
            pollfd ready{store->fd(), POLLIN, 0};
            if (::poll(&ready, 1, 60'000) != 1 || steady_now() > deadline) {
                throw std::runtime_error("the store has stopped making progress");
            }
            store->poll(*this);
        }
    }
    void settle() {
        run_until([&] { return synced >= appended && saves_pending == 0; });
    }

    Holdings await(std::uint64_t ticket) {
        run_until([&] { return reads.contains(ticket); });
        return std::move(reads.extract(ticket).mapped());
    }
    Holdings read(ShardId shard) {
        store->read(shard, 0);
        return await(0);
    }
    Indexes indexes(ShardId shard) { return indexes_in(read(shard), shard); }

    // One write with an entry of each of the shards from `first` to 9.
    void write_round(ShardId first = 0) {
        for (ShardId shard = first; shard < 10; ++shard) append(shard, 1500);
        settle();
    }

    void expect_complete(ShardId shard) {
        const Holdings holdings = read(shard);
        EXPECT_EQ(indexes_in(holdings, shard), range(holdings.snapshot_position.index - LogIndex{} + 1, last[shard]));
        EXPECT_FALSE(holdings.may_lack_entries);
    }

    [[nodiscard]] Folder folder() const { return {options.folder, options.cluster_id}; }

    [[nodiscard]] std::filesystem::path snapshot_file(ShardId shard) const {
        return folder().snapshot(shard, *folder().list().snapshots.at(shard).rbegin());
    }

    // Three blocks of two pages in the first segment, with entries 1-2, 3-4 and 5-6 of shard 1. It closes the store.
    std::filesystem::path write_three_blocks() {
        for (int write = 0; write < 3; ++write) {
            append(1, 3000);
            append(1, 3000);
            settle();
        }
        store.reset();
        return folder().segment(1);
    }

    // Paths that open the store's sorted copies of old segments, which have no name.
    static std::vector<std::filesystem::path> sorted_files() {
        std::vector<std::filesystem::path> files;
        for (const auto& open : std::filesystem::directory_iterator("/proc/self/fd")) {
            std::error_code closed;
            if (read_symlink(open, closed).filename().native().starts_with("sorted-")) files.push_back(open);
        }
        return files;
    }

    void on_synced(WriteNumber through) override { synced = through; }
    void on_snapshot_saved(ShardId /*shard*/, Position /*position*/) override { --saves_pending; }
    void on_read(ShardId /*shard*/, std::uint64_t ticket, Holdings holdings) override {
        reads[ticket] = std::move(holdings);
    }
    void on_snapshot_wanted(ShardId shard) override {
        ++snapshots_wanted;
        if (!stopped.contains(shard)) save(shard, last[shard], std::to_string(last[shard]));
    }

    support::TempFolder data;
    StoreOptions options{lane_folder(data.path(), 0), 7, 1 << 20};
    HeapShelf shelf;
    std::unique_ptr<DiskStore> store;
    WriteNumber appended = 0;
    WriteNumber synced = 0;
    int saves_pending = 0;
    int snapshots_wanted = 0;
    std::map<ShardId, std::uint64_t> last;
    std::set<ShardId> stopped;
    std::map<std::uint64_t, Holdings> reads;
};

}  // namespace tandem::storage
