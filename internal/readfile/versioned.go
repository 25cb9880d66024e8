package readfile

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
)

// tableMarks show the root of a table whose log says which of its files count. The others hold deleted and superseded rows.
var tableMarks = map[string]string{
	"_delta_log": "a Delta", ".hoodie": "a Hudi",
	"metadata/v[0-9]*.metadata.json": "an Iceberg", "metadata/[0-9][0-9][0-9][0-9][0-9]*-*.metadata.json": "an Iceberg",
}

func checkNotTable(folder string) error {
	for mark, kind := range tableMarks {
		if found, _ := fs.Glob(os.DirFS(folder), mark); found != nil {
			return fmt.Errorf("%s is %s table, whose files may hold rows that have been deleted: export it as Parquet, to a folder outside it", folder, kind)
		}
	}
	return nil
}

// checkNotInTable refuses a part of such a table.
func checkNotInTable(path string) (err error) {
	path, _ = filepath.Abs(path)
	if target, err := filepath.EvalSymlinks(path); err == nil {
		path = target
	}
	for ; err == nil && path != filepath.Dir(path); path = filepath.Dir(path) {
		err = checkNotTable(filepath.Dir(path))
	}
	return err
}
