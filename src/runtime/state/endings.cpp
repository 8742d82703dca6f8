#include "runtime/state/endings.hpp"

#include <algorithm>
#include <vector>

#include "base/hash.hpp"

namespace tandem::runtime {
namespace {

std::uint64_t key_of(std::string_view process, std::string_view watcher) {
    return hash64(watcher, hash64(process));
}

}  // namespace

void Endings::note_ended(std::string_view process) {
    Mark& mark = marks_[hash64(process)];
    mark = {mark.life + 1, 0};
}

void Endings::note_told(std::string_view process, std::string_view watcher) {
    const Mark ended = marks_.at(hash64(process));
    marks_[key_of(process, watcher)] = ended;
}

void Endings::forget_told(std::string_view process, std::string_view watcher) {
    marks_.erase(key_of(process, watcher));
}

bool Endings::is_news(std::string_view process, std::string_view watcher) const {
    const auto ended = marks_.find(hash64(process));
    const auto told = marks_.find(key_of(process, watcher));
    return ended != marks_.end() && (told == marks_.end() || told->second.life != ended->second.life);
}

void Endings::expire() {
    for (auto& [key, mark] : marks_) ++mark.sweeps_seen;
    if (erase_if(marks_, [](const auto& entry) { return entry.second.sweeps_seen > sweeps_kept; }) != 0) {
        marks_.rehash(0);
    }
}

void Endings::save(Buffer& out) const {
    std::vector<SavedMark> saved;
    saved.reserve(marks_.size());
    for (const auto& [key, mark] : marks_) saved.push_back({wire::Fixed64{key}, mark});
    std::ranges::sort(saved, {}, &SavedMark::key);
    wire::put(out, saved);
}

void Endings::load(wire::Reader& in) {
    for (const auto& [key, mark] : in.get<std::vector<SavedMark>>()) marks_[static_cast<std::uint64_t>(key)] = mark;
}

void Endings::absorb(wire::Reader& in) {
    for (const auto& [key, mark] : in.get<std::vector<SavedMark>>()) {
        Mark& known = marks_.try_emplace(static_cast<std::uint64_t>(key), mark).first->second;
        known = {std::max(known.life, mark.life), std::min(known.sweeps_seen, mark.sweeps_seen)};
    }
}

}  // namespace tandem::runtime
