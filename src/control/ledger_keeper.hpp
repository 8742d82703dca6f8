// Gives an ErasureLedger its links and its file. It belongs to the errands' thread.
#pragma once

#include <filesystem>

#include "control/errand_frames.hpp"

namespace tandem {

// Every call blocks. The other boxes have what a failure costs, so that is logged and never thrown.
class LedgerFile {
public:
    explicit LedgerFile(const std::filesystem::path& data) : path_(data / "erasures") {}

    // All up to the first damage, which the next save overwrites.
    [[nodiscard]] std::vector<LedgerEntry> load();
    // It also saves what earlier calls could not.
    void append(const std::vector<LedgerEntry>& entries);

private:
    std::filesystem::path path_;
    std::uint64_t end_ = 0;
    std::vector<LedgerEntry> unsaved_;
    bool has_failed_ = false;
};

class LedgerKeeper {
public:
    // `disk` runs what may wait for the disk, and must stop before this is destroyed.
    LedgerKeeper(ErasureLedger empty, const std::filesystem::path& data, ErrandLinks& links, Loop& disk);

    void set_map(MapPtr map);
    void tick(std::optional<BoxId> coordinator);
    // All that the serving boxes knew when that version of the map, or a later one, last set a shard back. Empty while
    // they are being asked.
    [[nodiscard]] AllErasures gather(std::uint64_t map_version);
    // Calls `done` with all that the serving boxes knew in that version of the map, or with nothing after some seconds.
    void gather_since(std::uint64_t map_version, OnErasures done);
    // Those of the cluster whose backup is being restored into this one.
    void inherit(std::span<const LedgerEntry> entries);

    void on_frame(BoxId from, const errand::AskLedger& ask) { links_.send(from, ledger_.answer(from, ask)); }
    void on_frame(BoxId from, const errand::LedgerPage& page);

private:
    struct Gathering {
        std::uint64_t map_version = 0;
        OnErasures done;
        Instant deadline;
        bool has_asked_all = false;
    };

    void ask(const std::set<BoxId>& boxes);
    void advance_gatherings();
    // Returns whether it has ended.
    bool advance(Gathering& gathering);
    void save();

    ErrandLinks& links_;
    Loop& disk_;
    LedgerFile file_;  // The disk's, once it is loaded.
    ErasureLedger ledger_;
    std::size_t given_to_file_ = 0;
    std::uint64_t map_version_ = 0;
    std::vector<Gathering> gatherings_;
};

}  // namespace tandem
