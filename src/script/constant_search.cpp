#include "script/constant_search.hpp"

#include <deque>
#include <unordered_set>

#include "script/contents.hpp"

namespace tandem::script {
namespace {

class ConstantSearch {
public:
    ConstantSearch(const Engine& engine, const IsOfPackage& is_of_package)
        : engine_(engine), is_of_package_(is_of_package) {}

    std::vector<NamedConstant> run(Value variables, Value roots) {
        add_labelled({}, variables);
        open_data();
        for (const Value root : Contents(engine_, roots).parts) add({}, "(root)", root);
        // All that the program's own code leads to comes before what only a package's does.
        std::deque<std::size_t> of_packages;
        for (std::size_t next = 0; open_data(), next < found_.size() || !of_packages.empty();) {
            if (next == found_.size()) {
                open_hidden(of_packages.front(), /*is_in_package=*/true);
                of_packages.pop_front();
            } else if (is_made_by_package(found_[next])) {
                of_packages.push_back(next++);
            } else {
                open_hidden(next++, /*is_in_package=*/false);
            }
        }
        std::vector<NamedConstant> data;
        for (NamedConstant& each : found_) {
            if (engine_.kind_of(each.object) >= engine_object) data.push_back(std::move(each));
        }
        return data;
    }

private:
    struct Holder {
        std::string start;  // Of the names of its parts.
        bool is_in_package = false;
    };

    [[nodiscard]] bool is_made_by_package(const NamedConstant& found) const {
        if (found.is_in_package) return true;
        const std::uint32_t line = engine_(tandem_engine_line_of_maker, static_cast<EngineAddress>(found.object));
        return line != 0 && is_of_package_(line);
    }

    void add(const Holder& holder, std::string_view label, Value value) {
        constexpr std::size_t longest_name =
            300;  // A long chain of objects would need room by the square of its length.
        const bool is_variable = opens_hidden_ && label.starts_with('=');
        if (!is_object(value) || (!is_variable && holder.start.size() > longest_name)) return;
        if (!seen_.insert(value).second || engine_(tandem_engine_is_scratch, value) != 0) return;
        std::string name = is_variable ? std::string(label.substr(1)) : holder.start + std::string(label);
        found_.push_back({std::move(name), value, holder.is_in_package});
    }

    void add_labelled(const Holder& holder, Value list) {
        for (std::size_t place = 0; place < engine_(tandem_engine_length_of, list); place += 2) {
            const Value value = engine_.item(list, place + 1);
            if (is_object(value)) add(holder, engine_.text_of(engine_.item(list, place)), value);
        }
    }

    // Opens all that has been found and is not yet open, and whatever that finds.
    void open_data() {
        for (; opened_ < found_.size(); ++opened_) {
            NamedConstant& found = found_[opened_];
            const std::uint32_t kind = engine_.kind_of(found.object);
            while (names_.contains(found.name)) found.name += '\'';  // Two files may have a variable of one name.
            if (kind >= engine_object) names_.insert(found.name);
            const Holder holder{found.name + ".", found.is_in_package};
            if (kind == engine_array || kind == engine_map || kind == engine_set) {
                add_items(holder, Contents(engine_, found.object));
                continue;
            }
            const Value parts = engine_(tandem_engine_parts_of, found.object, 0, INT32_MAX, /*opens_image=*/1);
            add_labelled(holder, parts);
            engine_.release(parts);
        }
    }

    void add_items(const Holder& holder, const Contents& contents) {
        const std::vector<Value>& parts = contents.parts;
        for (std::size_t place = 0; place < parts.size(); ++place) {
            if (!is_object(parts[place])) continue;
            const bool has_key = contents.kind == engine_map && place % 2 == 1 &&
                                 engine_.kind_of(parts[place - 1]) != engine_other && !is_object(parts[place - 1]);
            add(holder, has_key ? engine_.text_of(parts[place - 1]) : std::to_string(place), parts[place]);
        }
    }

    void open_hidden(std::size_t place, bool is_in_package) {
        const Value object = found_[place].object;
        const bool is_plain = engine_.kind_of(object) >= engine_object &&
                              engine_(tandem_engine_hides_some, object) == 0 &&
                              engine_(tandem_engine_is_of_class, object) == 0;
        if (is_plain) return;
        const Value parts = engine_(tandem_engine_hidden_parts_of, object);
        opens_hidden_ = true;
        add_labelled({found_[place].name + ".", is_in_package}, parts);
        opens_hidden_ = false;
        engine_.release(parts);
    }

    const Engine& engine_;
    const IsOfPackage& is_of_package_;
    std::deque<NamedConstant> found_;  // Functions too.
    std::size_t opened_ = 0;
    bool opens_hidden_ = false;
    std::unordered_set<Value> seen_;
    std::unordered_set<std::string_view> names_;  // Of the data in `found_`.
};

}  // namespace

std::vector<NamedConstant> find_constants(const Engine& engine, Value variables, Value roots,
                                          const IsOfPackage& is_of_package) {
    return ConstantSearch(engine, is_of_package).run(variables, roots);
}

}  // namespace tandem::script
