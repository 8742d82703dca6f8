// Gives a Historian its clock, its links and its file. It belongs to the errands' thread.
#pragma once

#include <atomic>

#include "control/errand_frames.hpp"
#include "control/history/history_file.hpp"

namespace tandem {

class HistoryKeeper {
public:
    struct Readings {
        Moment now;
        std::optional<BoxId> coordinator;
        Duration uptime{};  // When the events were counted.
        std::uint64_t events_logged = 0;
    };

    // `disk` runs what may wait for the disk, and must stop before this is destroyed.
    HistoryKeeper(BoxId self, const std::filesystem::path& data, ErrandLinks& links, Loop& disk)
        : self_(self),
          links_(links),
          disk_(disk),
          file_(data),
          historian_(file_.load()),
          symptoms_(file_.load_symptoms()) {}

    Historian& historian() { return historian_; }
    SymptomBook& symptoms() { return symptoms_; }
    // Every Historian::interval.
    void tick(const Readings& readings);
    // Once both threads have stopped. Without it, an outage would seem to begin at the last tick.
    void save_at_stop();
    void set_map(MapPtr map) { map_ = std::move(map); }
    // Saves it and tells every box at once, since an operator's next step may be to stop this one or the coordinator.
    void record(OperatorAction action);

    void on_frame(BoxId from, const errand::TellHistory& told);
    void on_frame(BoxId from, const errand::HistoryNews& answer);
    void on_frame(BoxId from, const errand::TellSymptoms& told);
    void on_frame(BoxId /*from*/, const errand::SymptomsKept& kept) { symptoms_.on_answer(kept); }

private:
    void tell();
    void save();

    BoxId self_;
    ErrandLinks& links_;
    Loop& disk_;
    HistoryFile file_;  // The disk's, once it is loaded.
    std::atomic<bool> is_saving_ = false;
    Historian historian_;
    SymptomBook symptoms_;
    MapPtr map_;
    Readings latest_;
    std::uint64_t events_per_second_ = 0;
};

}  // namespace tandem
