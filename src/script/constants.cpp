#include "script/constants.hpp"

#include <deque>
#include <unordered_set>

#include "script/contents.hpp"

namespace tandem::script {

void Constants::add_all(const Engine& engine, Value variables) {
    constexpr std::size_t longest_name = 300;  // A long chain of objects would need room by the square of its length.
    std::deque<std::pair<std::string, Value>> unnamed;
    std::unordered_set<Value> seen;
    const auto add = [&](const std::string& start, Value label, Value value) {
        if (!is_object(value) || start.size() > longest_name || !seen.insert(value).second) return;
        unnamed.emplace_back(start + engine.text_of(label), value);
    };
    const auto add_labelled = [&](const std::string& start, Value list) {
        for (std::size_t place = 0; place < engine(tandem_engine_length_of, list); place += 2)
            add(start, engine.item(list, place), engine.item(list, place + 1));
    };
    for (add_labelled("", variables); !unnamed.empty(); unnamed.pop_front()) {
        auto& [name, object] = unnamed.front();
        const std::uint32_t kind = engine.kind_of(object);
        if (engine(tandem_engine_is_scratch, object) != 0) continue;
        while (objects_.contains(name)) name += '\'';  // Two files may have a variable of one name.
        if (kind >= engine_object) {
            names_.emplace(object, &objects_.emplace(name, object).first->first);
            last_ = std::max(last_, object);
        }
        if (kind == engine_array || kind == engine_map || kind == engine_set) {
            const Contents contents(engine, object);
            const std::vector<Value>& parts = contents.parts;
            for (std::size_t place = 0; place < parts.size(); ++place) {
                const bool has_key = kind == engine_map && place % 2 == 1 && engine.kind_of(parts[place - 1]) != 0 &&
                                     !is_object(parts[place - 1]);
                add(name + ".", has_key ? parts[place - 1] : tagged(engine_tag_int, place), parts[place]);
            }
        } else {
            const Value parts = engine(tandem_engine_parts_of, object, 0, INT32_MAX, /*opens_image=*/1);
            add_labelled(name + ".", parts);
            engine.release(parts);
        }
    }
}

}  // namespace tandem::script
