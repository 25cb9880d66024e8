package httpapi

import "reflect"

// heapBytes is about the memory that a decoded value refers to. It must have no cycles.
func heapBytes(v reflect.Value) (bytes int) {
	switch v.Kind() {
	case reflect.String:
		bytes = v.Len()
	case reflect.Pointer, reflect.Interface:
		if !v.IsNil() {
			bytes = int(v.Elem().Type().Size()) + heapBytes(v.Elem())
		}
	case reflect.Struct:
		for i := range v.NumField() {
			bytes += heapBytes(v.Field(i))
		}
	case reflect.Slice:
		item := v.Type().Elem()
		bytes = v.Cap() * int(item.Size())
		if isNumber := item.Kind() <= reflect.Complex128; !isNumber {
			for i := range v.Len() {
				bytes += heapBytes(v.Index(i))
			}
		}
	case reflect.Map:
		const slack = 2
		bytes = slack * v.Len() * int(v.Type().Key().Size()+v.Type().Elem().Size())
		for key, value := range v.Seq2() {
			bytes += heapBytes(key) + heapBytes(value)
		}
	default:
	}
	return bytes
}
