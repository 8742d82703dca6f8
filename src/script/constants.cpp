#include "script/constants.hpp"

#include <bit>
#include <tandem/kinds.hpp>
#include <unordered_set>

#include "script/contents.hpp"
#include "script/errors.hpp"

namespace tandem::script {
namespace {

constexpr std::size_t most_marks = 8;

// Alike objects have the same, whatever the order of their keys. It does not look into the objects that they hold.
std::uint64_t looks_of(const Engine& engine, Value object) {
    const Contents contents(engine, object);
    std::uint64_t sum = contents.kind + contents.parts.size() + contents.bytes.size();
    for (const Value part : contents.parts) {
        detail::ShapeHash hash;
        if (has_tag(part, engine_tag_name)) {
            hash.add(part);
        } else if (engine.kind_of(part) == engine_string) {
            hash.add(engine.text_of(part));
        } else if (engine.kind_of(part) == engine_number) {
            hash.add(std::to_string(engine.number_of(part)));
        }
        sum += hash.value();
    }
    return sum;
}

std::string mark_of(std::string_view name) {
    constexpr std::uint64_t marks = 100'000;
    detail::ShapeHash hash;
    hash.add(name);
    return '\0' + std::to_string(marks + hash.value() % marks);
}

// All but its variable.
std::string_view way_in(std::string_view name) {
    return name.substr(std::min(name.find('.'), name.size()));
}

// Such as "tiers..limits" for "tiers.12.limits".
std::string without_places(std::string_view name) {
    std::string way;
    for (std::size_t start = 0, end = 0; start <= name.size(); start = end + 1) {
        end = std::min(name.find('.', start), name.size());
        const std::string_view step = name.substr(start, end - start);
        way.append(step.find_first_not_of("0123456789") == std::string_view::npos ? "" : step).push_back('.');
    }
    return way;
}

}  // namespace

void Constants::add_all(const Engine& engine, Value variables, Value roots, const IsOfPackage& is_of_package) {
    std::unordered_set<Value> unlisted;
    for (auto& [name, object, is_in_package] : find_constants(engine, variables, roots, is_of_package)) {
        objects_.emplace(name, object);
        labels_.emplace(object, std::move(name));
        last_ = std::max(last_, object);
        // Or each of a package's empty lists would have to be told from the program's.
        if (is_in_package) unlisted.insert(object);
    }
    note_aliases(engine, variables);
    for (const auto& [name, object] : objects_) {
        if (!unlisted.contains(object)) by_looks_[looks_of(engine, object)].push_back(object);
    }
    for (const auto& [name, object] : objects_) work_out_hash(engine, object, 0);
    for (const auto& [looks, alike] : by_looks_) {
        if (alike.size() == 1) continue;
        std::string marks(1, '\0');  // Alone, it says that there are too many.
        for (std::size_t place = 0; alike.size() <= most_marks && place < alike.size(); ++place)
            marks += mark_of(labels_.at(alike[place]));
        for (const Value object : alike) labels_.at(object) += marks;
    }
}

// A journal keeps it, so it may never change.
std::uint64_t Constants::work_out_hash(const Engine& engine, Value value, std::size_t depth) {
    constexpr std::size_t deepest = 200;
    detail::ShapeHash hash;
    if (has_tag(value, engine_tag_name)) {
        hash.add(name_of(engine, static_cast<EngineName>(value)));
    } else if (const std::uint32_t kind = engine.kind_of(value); kind == engine_number) {
        hash.add(std::bit_cast<std::uint64_t>(engine.number_of(value)));
    } else if (kind == engine_string || kind == engine_bigint) {
        hash.add(engine.text_of(value));
    } else if (!is_object(value)) {
        hash.add(static_cast<std::int64_t>(value) < 0 ? 0 : value);  // The former is a symbol.
    } else if (labels_.contains(value) && depth < deepest) {
        if (const auto [known, is_new] = hashes_.try_emplace(value); !is_new) return known->second;
        const Contents contents(engine, value);
        hash.add(contents.bytes);
        for (const Value part : contents.parts) hash.add(work_out_hash(engine, part, depth + 1));
        hashes_[value] = hash.value();
    }
    return hash.value();
}

std::uint64_t Constants::hash_of(Value object) const {
    const auto found = hashes_.find(object);
    return found == hashes_.end() ? 0 : found->second;
}

Value Constants::find(std::string_view label) const {
    if (label.empty()) return undefined;
    const std::string name = name_in(label);
    auto found = objects_.find(name);
    const auto alias = found == objects_.end() ? aliases_.find(name.substr(0, name.find('.'))) : aliases_.end();
    if (alias != aliases_.end()) found = objects_.find(std::string(alias->second).append(way_in(name)));
    return found == objects_.end() ? undefined : found->second;
}

Value Constants::original_of(const Engine& engine, std::string_view label, Value copy, Unsure& unsure) const {
    if (label.empty()) return undefined;
    const auto is_alike = [&](Value constant) { return engine(tandem_engine_are_alike, constant, copy) != 0; };
    const Value named = find(label);
    if (named != undefined && is_alike(named)) return named;
    const auto lookalikes = by_looks_.find(looks_of(engine, copy));
    if (lookalikes == by_looks_.end()) return undefined;
    engine.burn(lookalikes->second.size());
    const std::string earlier = name_in(label);
    std::vector<Value> heirs;
    for (const Value constant : lookalikes->second) {
        if (label.find(mark_of(name_in(labels_.at(constant)))) == std::string_view::npos && is_alike(constant))
            heirs.push_back(constant);
    }
    if (named != undefined) {  // It has changed, unless it has only moved within a list.
        const std::string way = without_places(name_in(labels_.at(named)));
        std::erase_if(heirs, [&](Value heir) { return without_places(name_in(labels_.at(heir))) != way; });
        if (label.ends_with('\0')) return undefined;
    } else if (heirs.size() > 1 || label.ends_with('\0')) {
        std::erase_if(heirs, [&](Value heir) { return way_in(name_in(labels_.at(heir))) != way_in(earlier); });
    }
    if (heirs.size() > 1) unsure.emplace_back(engine.keep(copy), earlier);
    return heirs.size() == 1 ? heirs.front() : undefined;
}

void Constants::note_aliases(const Engine& engine, Value variables) {
    for (std::size_t place = 0; place < engine(tandem_engine_length_of, variables); place += 2) {
        const std::string name = engine.text_of(engine.item(variables, place));
        const auto named = labels_.find(engine.item(variables, place + 1));
        if (named != labels_.end() && !objects_.contains(name)) aliases_.emplace(name, named->second);
    }
}

}  // namespace tandem::script
