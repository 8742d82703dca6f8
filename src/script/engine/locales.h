// The engine has no Intl, and would ignore a locale in silence. The compiler refuses the calls that it can see, but not
// those of a package or through `any`. A wrapper in JavaScript would double the fuel that a sort by name burns.
// This file is a part of bindings.c, as it needs QuickJS's insides.
#pragma once

static struct LocaleMethod {
    JSClassID owner;
    const char* name;
    int place_of_locale;
    // As QuickJS defines it.
    JSCFunctionType function;
    int takes_magic;
    int magic;
} locale_methods[] = {
    {JS_CLASS_STRING, "localeCompare", 1},    {JS_CLASS_STRING, "toLocaleLowerCase"},
    {JS_CLASS_STRING, "toLocaleUpperCase"},   {JS_CLASS_OBJECT, "toLocaleString"},
    {JS_CLASS_NUMBER, "toLocaleString"},      {JS_CLASS_ARRAY, "toLocaleString"},
    {JS_CLASS_UINT8_ARRAY, "toLocaleString"},  // All typed arrays share it.
    {JS_CLASS_DATE, "toLocaleString"},        {JS_CLASS_DATE, "toLocaleDateString"},
    {JS_CLASS_DATE, "toLocaleTimeString"},
};

static JSValue call_without_locale(JSContext* context, JSValueConst self, int count, JSValueConst* given, int number) {
    const struct LocaleMethod* const method = &locale_methods[number];
    const int locale = method->place_of_locale, options = locale + 1;
    if ((locale < count && !JS_IsUndefined(given[locale])) || (options < count && !JS_IsUndefined(given[options])))
        return JS_ThrowTypeError(context, "the engine has no Intl, so %s would ignore its locale and options",
                                 method->name);
    return method->takes_magic ? method->function.generic_magic(context, self, count, given, method->magic)
                               : method->function.generic(context, self, count, given);
}

static void refuse_locales(void) {
    for (int number = 0; number < countof(locale_methods); ++number) {
        struct LocaleMethod* const method = &locale_methods[number];
        JSObject* const object = JS_VALUE_GET_OBJ(JS_GetPropertyStr(js, js->class_proto[method->owner], method->name));
        method->function = object->u.cfunc.c_function;
        method->takes_magic = object->u.cfunc.cproto == JS_CFUNC_generic_magic;
        method->magic = object->u.cfunc.magic;
        object->u.cfunc.c_function.generic_magic = call_without_locale;
        object->u.cfunc.cproto = JS_CFUNC_generic_magic;
        object->u.cfunc.magic = number;
    }
}
