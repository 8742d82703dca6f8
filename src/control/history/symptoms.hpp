// What boxes noticed during incidents, beyond how long requests waited, and the time of the last backup. No I/O.
//
// It merges as ClusterHistory does, but is kept and passed on beside that, since no frame may gain a field. It is small
// and seldom changes. So a box tells the coordinator a digest once a second, and if that differs they exchange all.
#pragma once

#include "base/wire.hpp"
#include "control/history/history.hpp"

namespace tandem {

namespace errand {

// These two exist since protocol 9.
struct TellSymptoms {
    wire::Fixed64 digest{};
    Symptoms symptoms;  // Empty unless the coordinator may lack some.
};
// The answer, if the digests differ.
struct SymptomsKept {
    Symptoms symptoms;
};

}  // namespace errand

class SymptomBook {
public:
    explicit SymptomBook(Symptoms stored = {}) : all_(std::move(stored)) {}
    [[nodiscard]] const Symptoms& all() const { return all_; }

    void on_turned_away(WallTime now);
    void on_backup(LastBackup backup);
    // Many times a second, for as long as this box is out of touch.
    void on_unheard(const std::vector<std::string>& boxes, Moment now);

    [[nodiscard]] errand::TellSymptoms tell();
    [[nodiscard]] std::optional<errand::SymptomsKept> answer(const errand::TellSymptoms& told);
    void on_answer(const errand::SymptomsKept& kept);

private:
    [[nodiscard]] wire::Fixed64 digest() const;

    Symptoms all_;
    bool has_news_ = false;
    Instant last_unheard_;
    Instant note_absence_at_ = Instant::max();
};

}  // namespace tandem
