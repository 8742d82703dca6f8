// A file outside the data folder which says that the cluster has run. Boxes that all lost their disks cannot otherwise
// tell their next start from the first, and would serve an empty cluster as if nothing had happened.
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "io/config/box_config.hpp"

namespace tandem {

class FoundingMark {
public:
    // It lies beside the configuration's file or, if that folder is read-only, in the user's state folder.
    explicit FoundingMark(const BoxConfig& config);

    [[nodiscard]] std::optional<std::filesystem::path> find() const;
    // If not, its absence shows nothing.
    [[nodiscard]] bool can_be_left() const;
    // The mark is durable once this returns. Throws std::system_error if no place can be written.
    void leave() const;

private:
    std::vector<std::filesystem::path> places_;
};

// What an operator can do when no box has data. `mark` is null if only other boxes have one, or added boxes tell.
std::string advice_for_lost_disks(const std::optional<std::filesystem::path>& mark);

}  // namespace tandem
