#include "control/map_journal.hpp"

#include <fcntl.h>
#include <fmt/core.h>

#include <utility>

#include "base/hash.hpp"
#include "base/os/error.hpp"
#include "base/wire.hpp"
#include "io/storage/pages.hpp"

namespace tandem {
namespace {

constexpr std::uint32_t format_version = 1;
constexpr std::array file_names{"map.0", "map.1"};
constexpr std::size_t growth_step = std::size_t{64} << 10U;

// A file holds this and then padding.
struct Sealed {
    wire::Fixed64 checksum{};
    std::uint32_t format = format_version;
    ByteView record;
};

struct Record {
    std::uint64_t cluster_id = 0;
    BoxId box = 0;
    std::uint64_t number = 0;
    std::string map;
};

os::File open_in(const std::filesystem::path& data, const char* name) {
    os::create_folder(data);
    return {data / name, O_RDWR | O_CREAT};
}

std::optional<Record> read_record(const std::filesystem::path& file) {
    storage::Pages bytes;
    if (const auto opened = storage::open_stored(file)) bytes.load(*opened, 0, opened->size());
    const auto sealed = wire::Reader(bytes.view()).get<Sealed>();
    if (sealed.checksum != wire::Fixed64{hash64(sealed.record, sealed.format)}) return std::nullopt;
    if (sealed.format != format_version) {
        throw std::runtime_error(fmt::format("{} has format {}, but this version of Tandem reads format {}",
                                             file.string(), sealed.format, format_version));
    }
    return wire::decode<Record>(sealed.record);
}

std::optional<Record> newest_record(const std::filesystem::path& data) {
    const std::optional<Record> first = read_record(data / file_names[0]);
    const std::optional<Record> second = read_record(data / file_names[1]);
    return !first || (second && second->number > first->number) ? second : first;
}

}  // namespace

MapJournal::MapJournal(const std::filesystem::path& data, const BoxConfig& config)
    : cluster_id_(config.cluster_id),
      self_(config.self),
      files_{open_in(data, file_names[0]), open_in(data, file_names[1])},
      used_bytes_{files_[0].size(), files_[1].size()} {
    // A host that was killed may have left its last write unsynced, and the next goes over the only other copy.
    const os::File folder(data, O_RDONLY | O_DIRECTORY);
    os::sync_together(std::array<const os::File*, 3>{&files_.front(), &files_.back(), &folder});
    if (const auto record = newest_record(data)) {
        if (record->cluster_id != cluster_id_ || record->box != self_) {
            const bool is_kin = record->cluster_id == cluster_id_;
            throw std::runtime_error(
                fmt::format("{} belongs to another {}: give this box its own --data folder, or put back its '{}'",
                            data.string(), is_kin ? "box" : "cluster", is_kin ? "name" : "id"));
        }
        writes_ = record->number + 1;
        found_ = record->map;
    }
    // With the second file empty, the very first write was torn, and nothing has acted on that map.
    damaged_ = found_.empty() && files_[1].size() > 0;
}

std::string read_journaled_map(const std::filesystem::path& data) {
    return newest_record(data).value_or(Record{}).map;
}

void MapJournal::write(ByteView map) {
    const std::size_t turn = writes_ % files_.size();
    const os::File& file = files_.at(turn);
    const std::string record = wire::encode(Record{cluster_id_, self_, writes_++, std::string(map)});
    std::string bytes =
        wire::encode(Sealed{.checksum = wire::Fixed64{hash64(record, format_version)}, .record = record});
    const std::size_t used_before = std::exchange(used_bytes_.at(turn), bytes.size());
    if (bytes.size() < used_before) bytes.resize(used_before);  // The end of a longer map may hold a secret.
    if (bytes.size() > file.size()) bytes.resize((bytes.size() / growth_step + 1) * growth_step);
    file.write_at(0, bytes);
    os::checked(::fdatasync(file.fd()), "cannot sync {}", file.path().string());
}

}  // namespace tandem
