#include "script/untyped.hpp"

#include "script/program.hpp"

namespace tandem::script {

Untyped::Untyped(const Program& program, const Engine& engine, Value object, std::span<const EngineName> declared,
                 bool forgets_classes)
    : program_(program), engine_(engine) {
    const auto add = [&](Value part) {
        if (!is_object(part) || !places_.emplace(part, records_.size()).second) return;
        if (!forgets_classes || engine.kind_of(part) < engine_object)
            require_plain(engine, part, "a stored object's field that its type does not declare");
        records_.push_back({part, Contents(engine, part)});
    };
    const std::vector<Value> parts = Contents(engine, object).parts;
    for (std::size_t place = 0; place < parts.size(); place += 2) {
        keys_.push_back(parts[place]);
        const bool is_declared = std::ranges::count(declared, static_cast<EngineName>(parts[place])) != 0;
        if (is_declared && parts[place + 1] != undefined) continue;
        fields_.insert(fields_.end(), {parts[place], parts[place + 1]});
        add(parts[place + 1]);
    }
    // NOLINTNEXTLINE(modernize-loop-convert): The list grows.
    for (std::size_t next = 0; next < records_.size(); ++next) {
        for (std::size_t place = 0; place < records_[next].contents.parts.size(); ++place)
            add(records_[next].contents.parts[place]);
    }
}

std::vector<Value> Untyped::objects() const {
    std::vector<Value> all;
    for (const Record& record : records_) {
        if (program_.constants.label_of(record.object) == nullptr) all.push_back(record.object);
    }
    return all;
}

void Untyped::write(Extra& extra, const std::function<ObjectId(Value)>& id_of,
                    const std::function<std::uint32_t(Value)>& traits_of) const {
    ItemWriter out(engine_, [&](Value object) { return places_.at(object); });
    const auto write_items = [&](const std::vector<Value>& values) {
        out.items(values);
        extra.has_numbers |= std::ranges::any_of(values, [](Value each) { return has_tag(each, engine_tag_int); });
    };
    out.number(records_.size());
    for (const auto& [object, contents] : records_) {
        const std::string* const constant = program_.constants.label_of(object);
        const ObjectId id = id_of(object);
        if (id != 0) extra.ids.push_back(id);
        out.number(id);
        out.number(contents.kind);
        out.number(constant == nullptr ? traits_of(object) : 0);
        out.text(constant == nullptr ? "" : *constant);
        out.text(contents.bytes);
    }
    for (const Record& record : records_) write_items(record.contents.parts);
    out.items(keys_);
    write_items(fields_);
    extra.undeclared = out.view();
}

std::vector<std::string_view> Untyped::names_of_fields(const Extra& extra) {
    ItemSkimmer in(extra.undeclared);
    const std::size_t records = std::min<std::size_t>(in.number(), extra.undeclared.size());
    for (std::size_t left = records; left > 0; --left)
        std::ignore = std::tuple{in.number(), in.number(), in.number(), in.text(), in.text()};
    for (std::size_t left = records + 1; left > 0; --left) in.keys_in_items();
    return in.keys_in_items();
}

void Untyped::read(const Program& program, const Engine& engine, const Extra& extra, Value object, const Meet& meet,
                   Constants::Unsure& unsure) {
    struct Read {
        Contents contents;
        std::string constant;
        bool needs_filling = true;
    };
    std::vector<Value> objects;
    ItemReader in(engine, program.to_bigint, extra.undeclared, objects);
    std::vector<Read> records(std::min<std::size_t>(in.number(), extra.undeclared.size()));
    for (auto& [contents, constant, needs_filling] : records) {
        const ObjectId id = in.number();
        contents.kind = in.number();
        contents.traits = in.number();
        constant = in.text();
        contents.bytes = in.text();
        Value& made = objects.emplace_back(make_empty(engine, contents.kind, contents.bytes.size()));
        if (id != 0) std::tie(made, needs_filling) = meet(id, made);
    }
    for (Read& record : records) record.contents.parts = in.items();
    const std::vector<Value> keys = in.items();
    std::vector<Value> fields = in.items();

    std::unordered_map<Value, Value> constants;
    const auto fill_all = [&] {
        for (std::size_t place = 0; place < records.size(); ++place) {
            if (records[place].needs_filling) fill(engine, objects[place], records[place].contents);
        }
    };
    const auto name_constants = [&](std::vector<Value>& parts) {
        for (Value& part : parts) part = constants.contains(part) ? constants.at(part) : part;
    };
    fill_all();
    for (std::size_t place = 0; place < records.size(); ++place) {
        const Value constant = program.constants.original_of(engine, records[place].constant, objects[place], unsure);
        if (constant != undefined) constants.emplace(objects[place], constant);
    }
    if (!constants.empty()) {
        for (Read& record : records) name_constants(record.contents.parts);
        name_constants(fields);
        fill_all();
    }

    // A deploy may since have declared one of those fields, or have added or dropped another.
    Contents whole(engine, object);
    std::vector<Value> typed = std::exchange(whole.parts, {});
    std::unordered_map<Value, Value> values;
    for (std::size_t place = 0; place + 1 < typed.size(); place += 2) values[typed[place]] = typed[place + 1];
    for (std::size_t place = 0; place + 1 < fields.size(); place += 2) {
        // An `undefined` says only that the key was there, so it gives way to a `null` that a deploy has made of it.
        if (fields[place + 1] != undefined || !values.contains(fields[place]))
            values[fields[place]] = fields[place + 1];
    }
    const auto add = [&](Value key) {
        if (const auto found = values.extract(key)) whole.parts.insert(whole.parts.end(), {key, found.mapped()});
    };
    std::ranges::for_each(keys, add);
    for (std::size_t place = 0; place < typed.size(); place += 2) add(typed[place]);
    fill(engine, object, whole);
}

}  // namespace tandem::script
