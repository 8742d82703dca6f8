// One box's copy of the history, on its disk. Every call blocks. A failure costs only what the other boxes also have,
// so it is logged and never thrown.
#pragma once

#include <filesystem>

#include "control/history/history.hpp"

namespace tandem {

class HistoryFile {
public:
    explicit HistoryFile(const std::filesystem::path& data)
        : whole_(data / "history"), latest_(data / "history.last"), symptoms_(data / "history.symptoms") {}

    [[nodiscard]] ClusterHistory load() const;
    // Writes all of it only if something has happened, or a minute has passed. Otherwise it writes a few bytes, without
    // a sync, which say when a blackout began.
    void save(const ClusterHistory& history);
    [[nodiscard]] Symptoms load_symptoms();
    void save_symptoms(const Symptoms& symptoms);

private:
    void note_failure(const std::system_error& error);

    std::filesystem::path whole_;
    std::filesystem::path latest_;
    std::filesystem::path symptoms_;
    Symptoms saved_symptoms_;
    ClusterHistory saved_;
    Instant saved_at_;
    bool has_failed_ = false;
};

}  // namespace tandem
