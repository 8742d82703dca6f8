// The files of a data folder and of a backup.
#include <fcntl.h>

#include "base/os/file.hpp"
#include "cluster/map/map_codec.hpp"
#include "control/history/history_file.hpp"
#include "control/history/incidents.hpp"
#include "control/history/symptoms.hpp"
#include "control/map_journal.hpp"
#include "coordination/placed_map.hpp"
#include "io/storage/block.hpp"
#include "io/storage/high_water.hpp"
#include "io/storage/snapshot_files.hpp"
#include "module/elf_file.hpp"
#include "module/module_file.hpp"
#include "protocol/cut_items.hpp"
#include "protocol/heap_shelf.hpp"
#include "replication/repair/chain.hpp"
#include "runtime/state/record_store.hpp"
#include "support/temp_folder.hpp"
#include "targets.hpp"
#include "tools/cli/backup/archive.hpp"

namespace tandem::fuzz {
namespace {

using namespace std::chrono_literals;

constexpr storage::BlockPlace place{.cluster = 7, .file = 1};

const std::filesystem::path& scratch() {
    static const support::TempFolder folder;
    return folder.path();
}

void write_file(const std::filesystem::path& path, ByteView bytes) {
    std::filesystem::remove(path);  // Truncating would make the file system wait for the disk.
    os::File(path, O_WRONLY | O_CREAT).write_at(0, bytes);
}

std::string block_of(ByteView payload) {
    storage::Pages block;
    storage::begin_block(block);
    block.append(payload);
    storage::seal_block(block, place);
    return std::string(block.view());
}

// The input is a block's payload, and also the rubbish after that block.
bool journal(ByteView input) {
    Holdings holdings;
    storage::for_each_block(block_of(input).append(input), place.cluster, place.file,
                            [&](const storage::Block& block) { holdings.entries += block.payload; });
    TANDEM_CHECK(holdings.entries == input);
    static_cast<void>(storage::parse_any_block(input));

    const Chain chain = longest_chain({&holdings, 1});
    TANDEM_CHECK(chain.end <= furthest_position({&holdings, 1}));
    TANDEM_CHECK(chain.end.index == chain.start.index + chain.entries.size());
    return for_each_entry(input, [](const Entry& entry, ByteView) { park_in(entry); });
}

Seeds journal_seeds() {
    return {entry_of(1, frames_of<event::Any>(event::Begin{}, event::Tick{})) +
            entry_of(2, frames_of<event::Any>(event::Park{{}, "why"})) + entry_of(3, "")};
}

// The input is the file's summary.
bool snapshot_file(ByteView input) {
    const storage::Folder folder{scratch(), place.cluster};
    write_file(folder.snapshot(0, place.file), block_of(input) + "state");
    HeapShelf shelf;
    const auto holdings = storage::load_snapshot(folder, 0, place.file, shelf);
    TANDEM_CHECK(!holdings || ByteView("state").starts_with(holdings->snapshot));
    return holdings.has_value();
}

Seeds snapshot_file_seeds() {
    return {wire::encode(storage::SnapshotSummary{0, {}, 5, wire::Fixed64{hash64("state")}})};
}

// The input is a map before it is compressed and sealed, and also what is taken for the sealed one and for its file.
bool map(ByteView input) {
    static_cast<void>(decode_map(input));
    write_file(scratch() / "map.0", input);
    static_cast<void>(read_journaled_map(scratch()));
    const auto plain = wire::decode<Map>(input);
    const MapPtr decoded = plain ? decode_map(encode_map(*plain)) : nullptr;
    TANDEM_CHECK(!decoded || *decoded == *plain);
    return decoded != nullptr;
}

Seeds new_map_seeds() {
    Map whole = placed_map(5, 3);
    whole.spares = most_spares;
    MapOfProtocol9& tail = whole.later.since_9;
    tail = {.erased = {{wire::Fixed64{7}, 9}},
            .parting = {1, 2, {3}},
            .revocations = {{"first"}, {{"token", 4, {{5}}}}},
            .command_versions = {1, 2},
            .services = {{"bank", "https://bank.example", {"Key: 1"}}},
            .token_limits = {{"token", WallTime(1h), {"Reading"}, "c"}},
            .restore = RestoreStage::loaded};
    return {wire::encode(whole)};
}

// The input is the payload of the mark's block.
bool high_water(ByteView input) {
    const storage::Folder folder{scratch(), place.cluster};
    write_file(folder.high_water(place.file), block_of(input));
    storage::Completions completions;
    const bool has_mark = storage::HighWater(folder, false, completions).of(1) != Position{};
    TANDEM_CHECK(completions.take().empty());  // One would be a failure.
    return has_mark;
}

template <bool HasTail>
Seeds high_water_seeds() {
    const support::TempFolder made;
    const storage::Folder folder{made.path(), place.cluster};
    {
        storage::Completions completions;
        storage::HighWater mark(folder, false, completions);
        mark.witness(2, {3, 4});
        mark.note_saved(1, {Term{2}, LogIndex{300}});
        if (HasTail) {
            mark.note_committed(1, {Term{2}, LogIndex{200}});
            mark.confide_in({2, 3});
        }
        mark.add_segment(1, 4096);
    }
    return {std::string(storage::parse_any_block(os::read_file(folder.high_water(1))).value().payload)};
}

// The input is a history as boxes exchange it, and also what is taken for its file. Any history can be merged and
// shown.
bool history(ByteView input) {
    write_file(scratch() / "history", input);
    ClusterHistory known = HistoryFile(scratch()).load();
    const auto news = wire::decode<ClusterHistory>(input);
    if (!news) return false;
    known.merge(*news);
    for (const Duration span : {1h, 24h}) history_json(known, WallTime(30h) - span, WallTime(30h));
    return true;
}

Seeds history_seeds() {
    const WallTime at(29h + 30min);
    return {wire::encode(ClusterHistory{.milestones = {{at, "failover", "b1", "b1 was taken out", 1s, 7}},
                                        .actions = {{at, "admin", "b0", "POST /v1/deploy", 200}},
                                        .served = {{at - 1h, at}, {at + 8s, at + 9s}},
                                        .waits = {{at - 1s, at + 9s, 9s}},
                                        .fine = {{at, 2, 300, 1s}},
                                        .coarse = {{at, 2, 300, 1s}}})};
}

// The input is symptoms as boxes exchange them, and also what is taken for their file.
bool symptoms(ByteView input) {
    write_file(scratch() / "history.symptoms", input);
    SymptomBook book(HistoryFile(scratch()).load_symptoms());
    const auto news = wire::decode<Symptoms>(input);
    if (!news) return false;
    book.on_answer({*news});
    book.on_turned_away(WallTime(30h));
    history_json(wire::decode<ClusterHistory>(history_seeds()[0]).value(), WallTime(29h), WallTime(30h), book.all());
    return true;
}

Seeds symptom_seeds() {
    const WallTime at(29h + 30min);
    return {wire::encode(Symptoms{{{at, at + 2s}}, {{at, {"b1", "b2"}}}, LastBackup{at, 5s}})};
}

// Each two bytes of the input add, release or read a cold process, or damage the file. A read gives what was added,
// and fails only after damage.
bool cold_file(ByteView input) {
    const auto file = std::make_shared<HeapSpillFile>();
    runtime::RecordStore store({file, 0, 128});
    runtime::RecordStore::RunNumber open = 0;
    std::vector<std::pair<runtime::RecordStore::Address, std::string>> kept;
    bool is_sound = true;
    const auto read_back = [&](const auto& record) {
        try {
            Buffer found;
            store.prefetch(record.first);
            store.read(record.first, found);
            TANDEM_CHECK(found.view() == record.second);
        } catch (const std::runtime_error&) {
            TANDEM_CHECK(!is_sound);
        }
    };
    for (std::size_t at = 0; at + 1 < input.size(); at += 2) {
        const char deed = input[at];
        const std::size_t number = static_cast<unsigned char>(input[at + 1]);
        if (deed == '-' && !kept.empty()) {
            std::swap(kept[number % kept.size()], kept.back());
            store.release(kept.back().first);
            kept.pop_back();
        } else if (deed == '?' && !kept.empty()) {
            read_back(kept[number % kept.size()]);
        } else if (deed == '0') {
            store.wipe_a_free_page();
        } else if (deed == '!' && !file->contents.empty()) {
            ++file->contents[number * file->contents.size() / 256];
            is_sound = false;
        } else {
            const std::string record(number, static_cast<char>(at));
            kept.emplace_back(store.add(open, record), record);
        }
    }
    std::ranges::for_each(kept, read_back);
    return is_sound;
}

const std::string& backed_up_item() {
    static const std::string bytes = wire::encode(frames_of<item::Any>(item::Key{"w/1", "record"}));
    return bytes;
}

// The input is a manifest, with and without its checksum. It is read as a restore and as a later backup would.
bool backup_folder(ByteView input) try {
    const std::filesystem::path folder = scratch() / "backup";
    std::filesystem::create_directories(folder / "packs");
    write_file(folder / "packs/0000000000000001", backed_up_item());
    const cli::Archive archive(folder);
    write_file(folder / "manifest", input);
    static_cast<void>(archive.earlier_manifest());
    write_file(folder / "manifest", '\1' + wire::encode(input) + wire::encode(wire::Fixed64{hash64(input, 1)}));
    const std::optional<cli::Manifest> manifest = archive.manifest();
    if (!manifest) return false;
    TANDEM_CHECK(manifest->ranges.size() == manifest->shards.size());
    for (const cli::Extents& extents : manifest->shards) {
        const cli::ShardWriter later(archive, extents);
        archive.read(extents, [](ByteView item) { TANDEM_CHECK(item == backed_up_item()); });
    }
    return true;
} catch (const std::runtime_error&) {
    return false;
}

Seeds backup_folder_seeds() {
    const cli::Extent all{wire::Fixed64{1}, 0, backed_up_item().size(), wire::Fixed64{hash64(backed_up_item())}};
    return {wire::encode(cli::Manifest{7, WallTime(1h), {"module"}, {{all, all}, {}}, {{0, 9}, {9, 1ULL << 32U}}})};
}

bool module_enums(ByteView input) try { return !ElfFile(input).enums().empty(); } catch (const std::runtime_error&) {
    return false;
}

// Accepted means that it got as far as naming an offence.
bool module_file(ByteView input) {
    return check_module(input).value_or("").find("ctx.random()") != std::string::npos;
}

}  // namespace

std::vector<Target> stored_targets() {
    return {{"journal", journal, journal_seeds},
            {"snapshot_file", snapshot_file, snapshot_file_seeds},
            {"high_water", high_water, high_water_seeds<false>},
            {"new_high_water", high_water, high_water_seeds<true>},
            {"symptoms", symptoms, symptom_seeds},
            {"cold_file", cold_file, [] { return Seeds{"+!+!+\1+z+\xF0?\1-\3-\3+!00+z?\2"}; }},
            {"new_map", map, new_map_seeds},
            {"history", history, history_seeds},
            {"backup_folder", backup_folder, backup_folder_seeds},
            {"module_enums", module_enums, [] { return Seeds{os::read_file(SAMPLE_MODULE)}; }},
            {"map", map, [] { return Seeds{wire::encode(after_deaths(placed_map(4, 3), {1}))}; }},
            {"module_file", module_file, [] { return Seeds{os::read_file(SAMPLE_MODULE)}; }}};
}

}  // namespace tandem::fuzz
