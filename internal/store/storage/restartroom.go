package storage

// restartRoomName is the file that holds [Dir.RestartBytes]. No scan reads it, and Reclaim leaves it alone.
const restartRoomName = "restart" + spareSuffix

// keepRestartRoom takes as much of that room as there is, so that the log cannot grow into it.
func (o *Writer) keepRestartRoom() {
	if o.dir.RestartBytes == 0 {
		return
	}
	if file, err := o.folder.Create(restartRoomName); err == nil {
		_ = file.Zero(0, o.dir.RestartBytes)
		file.Close()
	}
}

// FreeRestartRoom frees what it can of the room that Writers have kept. The next write shows whether that was enough.
func (d *Dir) FreeRestartRoom() {
	if d.RestartBytes == 0 {
		return
	}
	o, err := d.newWriter()
	if err != nil {
		return
	}
	defer o.release()
	if o.list() != nil {
		return
	}
	for _, name := range o.earlier {
		if folder, err := o.root.Folder(name); err == nil {
			_ = folder.Remove(restartRoomName)
			folder.Close()
		}
	}
}
