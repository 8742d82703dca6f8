#include "control/history/symptoms.hpp"

#include <utility>

#include "base/hash.hpp"

namespace tandem {

// In whole seconds, so that what many boxes note of one overload joins into one period.
void SymptomBook::on_turned_away(WallTime now) {
    const WallTime second = std::chrono::floor<std::chrono::seconds>(now);
    const bool goes_on = !all_.turned_away.empty() && second - all_.turned_away.back().to <= same_incident;
    all_.merge({.turned_away = {{goes_on ? std::min(second, all_.turned_away.back().to) : second, second}}});
    has_news_ = true;
}

void SymptomBook::on_backup(LastBackup backup) {
    all_.merge({.last_backup = backup});
    has_news_ = true;
}

void SymptomBook::on_unheard(const std::vector<std::string>& boxes, Moment now) {
    // A box that was frozen itself hears nobody for a moment after it wakes.
    constexpr Duration patience = std::chrono::milliseconds(500);
    if (now.steady - std::exchange(last_unheard_, now.steady) >= patience) note_absence_at_ = now.steady + patience;
    if (now.steady < note_absence_at_) return;
    note_absence_at_ = Instant::max();
    all_.merge({.absences = {{std::chrono::floor<std::chrono::seconds>(now.wall), boxes}}});
    has_news_ = true;
}

errand::TellSymptoms SymptomBook::tell() {
    return {digest(), std::exchange(has_news_, false) ? all_ : Symptoms{}};
}

std::optional<errand::SymptomsKept> SymptomBook::answer(const errand::TellSymptoms& told) {
    all_.merge(told.symptoms);
    return told.digest == digest() ? std::nullopt : std::optional(errand::SymptomsKept{all_});
}

void SymptomBook::on_answer(const errand::SymptomsKept& kept) {
    all_.merge(kept.symptoms);
    has_news_ = all_ != kept.symptoms;
}

wire::Fixed64 SymptomBook::digest() const {
    return wire::Fixed64{hash64(wire::encode(all_))};
}

}  // namespace tandem
