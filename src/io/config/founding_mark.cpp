#include "io/config/founding_mark.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <unistd.h>

#include <algorithm>
#include <cstdlib>

#include "base/os/file.hpp"

namespace tandem {
namespace {

constexpr std::string_view explanation =
    "This Tandem cluster has run. While this file exists, its boxes never start it again with no data.\n";

// In place, because boxes on one machine share the file. Only its name counts.
void write_mark(const std::filesystem::path& file) {
    os::create_folder(file.parent_path());
    const os::File mark(file, O_WRONLY | O_CREAT, 0644);
    mark.write_at(0, explanation);
    mark.sync();
    os::sync_folder(file.parent_path());
}

// By trying, since permissions do not tell of every file system.
bool can_write_beside(const std::filesystem::path& file) {
    std::error_code ignored;
    std::filesystem::create_directories(file.parent_path(), ignored);
    std::string trial = file.parent_path() / ".trial-XXXXXX";
    const os::Fd made(::mkostemp(trial.data(), O_CLOEXEC));
    return made && ::unlink(trial.c_str()) == 0;
}

}  // namespace

FoundingMark::FoundingMark(const BoxConfig& config) {
    if (config.folder.empty()) return;
    const std::string name = fmt::format("{:016x}.founded", config.cluster_id);
    places_.push_back(config.folder / name);
    if (const char* state = ::secure_getenv("XDG_STATE_HOME"); state != nullptr && *state == '/') {
        places_.push_back(std::filesystem::path(state) / "tandem" / name);
    } else if (const char* home = ::secure_getenv("HOME"); home != nullptr && *home == '/') {
        places_.push_back(std::filesystem::path(home) / ".local/state/tandem" / name);
    }
}

std::optional<std::filesystem::path> FoundingMark::find() const {
    std::error_code unreadable;
    const auto found = std::ranges::find_if(places_, [&](const auto& place) { return exists(place, unreadable); });
    return found == places_.end() ? std::nullopt : std::optional(*found);
}

bool FoundingMark::can_be_left() const {
    return places_.empty() || std::ranges::any_of(places_, can_write_beside);
}

void FoundingMark::leave() const {
    if (find()) return;
    std::exception_ptr first_failure;
    for (const std::filesystem::path& place : places_) {
        try {
            return write_mark(place);
        } catch (const std::system_error&) {
            if (!first_failure) first_failure = std::current_exception();
        }
    }
    if (first_failure) std::rethrow_exception(first_failure);
}

std::string advice_for_lost_disks(const std::optional<std::filesystem::path>& mark) {
    return fmt::format(
        "A cluster that has run before never starts empty by itself. Start every box whose disk is intact, with the "
        "--data that it had. If none is, and you mean to begin again with nothing, {}make a new cluster in a new "
        "folder.",
        mark ? fmt::format("stop the boxes, delete {} on each and start them; or ", mark->string()) : "");
}

}  // namespace tandem
